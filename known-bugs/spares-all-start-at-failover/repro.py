"""When a host's two active workers die, their work goes to nearly all spares at once.

Run it on 4 cores (taskset). The control has 2 spares instead of 22, and the same fault.
"""

import itertools
import sys
import threading
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

WORKER_COUNT, STREAM_COUNT, SUBMITTER_COUNT, TIMEOUT_S = 4 if IS_CONTROL else 24, 8, 16, 62
FLOW = "flow f\ninput {}\nbar {}\ndelay 1s\noutput x = ts_sum(sum({}.x * {}), 5, min_count = 1)\n"


def main() -> None:
    with Cluster(
        "--workers", WORKER_COUNT, "--coordinators", 1, "--stores", 1, "--gate-shards", 2
    ) as cluster:
        factors, stop_event = itertools.count(2), threading.Event()
        runs: list[dict[str, Any]] = []

        def submit_runs() -> None:
            while not stop_event.wait(1):
                try:
                    run = cluster.send_request(
                        "runs",
                        {"flow": {"text": FLOW.format("daily", "1d", "daily", next(factors))}},
                    )
                    while run["state"] == "running" and not stop_event.is_set():
                        run = cluster.send_request(f"runs/{run['run_id']}?wait_millis=2000")
                    runs.append(run)
                except (OSError, RuntimeError):
                    pass

        def list_workers() -> list[dict[str, Any]]:
            return [
                node
                for node in cluster.send_request("cluster")["nodes"]
                if node["role"] == "worker" and node["state"] == "up"
            ]

        def count_windows() -> list[int]:
            return [
                cluster.send_request(f"runs/{run_id}")["published_window_count"]
                for run_id in stream_ids
            ]

        times = [
            time.strftime("%FT12:00:00Z", time.gmtime(1e9 + day * 86400)) for day in range(100)
        ]
        rows = "".join(f"K{key},{each},{each},{key}.5\n" for each in times for key in range(200))
        cluster.send_request(
            "datasets/daily/import", f"symbol,event_time,known_time,x\n{rows}".encode()
        )
        cluster.send_request("snapshots", {})
        path = cluster.write_file(
            "ticks.csv", f"symbol,event_time,x\nA,{time.strftime('%FT%TZ', time.gmtime())},1.5\n"
        )
        cluster.run_command("feed", "send", "ticks", path, "--repeats", "revisions")
        flows = [FLOW.format("ticks", "1s", "ticks", next(factors)) for _ in range(STREAM_COUNT)]
        stream_ids = [
            cluster.send_request("runs", {"flow": {"text": text}, "mode": "live"})["run_id"]
            for text in flows
        ]
        wait_until(lambda: min(count_windows()) > 1, 60, "the streams")
        for _ in range(SUBMITTER_COUNT):
            threading.Thread(target=submit_runs, daemon=True).start()
        wait_until(lambda: len(runs) > 3 * SUBMITTER_COUNT, 60, "the first runs")

        cluster.kill_nodes(
            *(node["id"] for node in list_workers() if not node["metrics"].get("is_spare"))
        )
        start_time, old_counts, old_run_count, busy_count = (
            time.monotonic(),
            count_windows(),
            len(runs),
            0,
        )
        while (seconds := time.monotonic() - start_time) < TIMEOUT_S:
            busy_count = max(
                busy_count,
                sum(node["metrics"].get("attempt_count", 0) > 0 for node in list_workers()),
            )
            if len(runs) > old_run_count + 2 * SUBMITTER_COUNT and all(
                new > old + 1 for new, old in zip(count_windows(), old_counts, strict=True)
            ):
                break
            time.sleep(1)
        stop_event.set()
        errors = [run["error"]["code"] for run in runs if run["state"] == "failed"]
        summary = (
            f"recovery took {seconds:.0f} s; {busy_count} workers had attempts at once; "
            f"failed runs: {errors}"
        )
        print(summary)
        check_promise(busy_count <= 4 and not errors, summary)


run_reproduction(main)
