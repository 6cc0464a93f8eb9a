"""A burst of 1.5 million new keys stalls even a stream of two keys, and can kill a worker.

The control sends as many rows for 8,000 keys. KEY_COUNT scales the trial.
"""

import os
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

KEY_COUNT, BATCH_ROW_COUNT, TIMEOUT_S = int(os.environ.get("KEY_COUNT", 1_500_000)), 100_000, 120
SCHEDULE = "bar 1s\ndelay 500ms\n"
SMALL_FLOW = (
    f'flow small\ninput trades keys ["K1", "K2"]\n{SCHEDULE}output n = count(trades.price)\n'
)
WIDE_FLOWS = [
    f"flow wide\ninput trades\n{SCHEDULE}"
    f"output total = ts_sum(sum(trades.price), {bar_count}, min_count = 1)\n"
    "output n = count(trades.price)\noutput price = latest(trades.price, 30s)\n"
    for bar_count in (5, 10)
]


def main() -> None:
    with Cluster("--coordinators", 1, "--stores", 1, "--gate-shards", 2) as cluster:
        producer = fenceline.connect(cluster.config_file).open_producer(
            "trades", "feed", repeats="records"
        )

        def send_trades(key_indexes: list[int]) -> None:
            times = pa.array(np.full(len(key_indexes), time.time_ns()), pa.timestamp("ns", "UTC"))
            keys = [f"K{index}" for index in key_indexes]
            producer.append_frame(
                pa.table({"symbol": keys, "event_time": times, "price": np.full(len(keys), 1.5)})
            )

        def get_run(run_id: str) -> dict[str, Any]:
            return cluster.send_request(f"runs/{run_id}")

        def list_crashed_workers() -> list[str]:
            logs = cluster.cluster_directory.glob("logs/worker-*.log")
            return sorted(
                log.stem for log in logs if "OutOfMemoryError" in log.read_text(errors="replace")
            )

        def is_current(run: dict[str, Any]) -> bool:
            return run["published_window_count"] > time.monotonic() - start_time - 5

        send_trades(list(range(500)))
        run_ids = [
            cluster.send_request("runs", {"flow": {"text": text}, "mode": "live"})["run_id"]
            for text in [SMALL_FLOW, *WIDE_FLOWS]
        ]
        start_time = time.monotonic()
        wait_until(
            lambda: all(get_run(run_id)["published_window_count"] > 5 for run_id in run_ids),
            90,
            "windows",
        )
        for first_index in range(0, KEY_COUNT, BATCH_ROW_COUNT):
            indexes = range(first_index, first_index + BATCH_ROW_COUNT)
            send_trades([index % 8000 if IS_CONTROL else index for index in indexes])
            time.sleep(0.7)
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            send_trades(list(range(500)))
            runs = list(map(get_run, run_ids))
            is_settled = is_current(runs[0]) and all(
                is_current(run) or run["state"] == "failed" for run in runs
            )
            if is_settled or time.monotonic() > deadline:
                break
            time.sleep(1)
        for run in runs:
            print(
                {
                    name: run.get(name)
                    for name in (
                        "flow_name",
                        "state",
                        "published_window_count",
                        "wait_reason",
                        "error",
                    )
                }
            )
        check_promise(
            not list_crashed_workers(), f"{list_crashed_workers()} exited with OutOfMemoryError"
        )
        check_promise(
            is_settled,
            f"{TIMEOUT_S} s after the burst, a stream is stalled, or that of two keys has failed",
        )


run_reproduction(main)
