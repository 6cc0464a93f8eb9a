"""With two workers, which is the default, a worker that returns never gets a live stream back.

The control has three active workers, and the same fault.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

WORKER_COUNT, STREAM_COUNT, MAX_DIFFERENCE, TIMEOUT_S = 3 if IS_CONTROL else 2, 180, 64, 60
FLOW = """flow f
input ticks
bar 1s
delay 1s
output x = ts_sum(sum(ticks.x * {}), 5, min_count = 1)
"""


def main() -> None:
    with Cluster(
        "--workers",
        WORKER_COUNT,
        "--slots",
        1,
        "--coordinators",
        1,
        "--stores",
        1,
        "--gate-shards",
        2,
    ) as cluster:

        def count_streams() -> list[int]:
            nodes = cluster.send_request("cluster")["nodes"]
            return [
                node["metrics"].get("attempt_count", 0)
                for node in nodes
                if node["role"] == "worker"
            ]

        path = cluster.write_file(
            "ticks.csv", f"symbol,event_time,x\nA,{time.strftime('%FT%TZ', time.gmtime())},1.5\n"
        )
        cluster.run_command("feed", "send", "ticks", path, "--repeats", "revisions")
        for index in range(STREAM_COUNT):
            cluster.send_request("runs", {"flow": {"text": FLOW.format(index + 2)}, "mode": "live"})
        wait_until(lambda: sum(count_streams()) == STREAM_COUNT, 60, "the streams")
        cluster.kill_nodes("worker-1")
        time.sleep(8)
        cluster.start_nodes()
        time.sleep(10)
        deadline = time.monotonic() + TIMEOUT_S
        while (
            max(counts := count_streams()) - min(counts) > MAX_DIFFERENCE
            and time.monotonic() < deadline
        ):
            time.sleep(1)
        print("streams of each worker:", counts)
        check_promise(
            max(counts) - min(counts) <= MAX_DIFFERENCE,
            f"{TIMEOUT_S + 10} s after worker-1 returned, the workers have {counts} streams",
        )


run_reproduction(main)
