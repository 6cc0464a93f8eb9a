"""Streams whose `latest` has a `where` that rarely holds can exhaust a worker's heap."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import numpy as np
import pyarrow as pa

import fenceline
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

ROW_COUNT = 1_500_000
WORKERS = ("worker-1", "worker-2")
FLOW = """flow block_trade_{hours}
input trades
bar 1s
delay 0s
output price = lag(latest(trades.price, {hours}h, where = trades.size >= {min_size}), 1)
"""


def main() -> None:
    with Cluster() as cluster:
        client = fenceline.connect(cluster.config_file)
        # One busy key has traded for 5 hours, and only its first trade was a block.
        times = pa.array(
            time.time_ns() - 12_000_000 * np.arange(ROW_COUNT, 0, -1), pa.timestamp("ns", "UTC")
        )
        sizes = np.r_[10_000, np.full(ROW_COUNT - 1, 100)]
        frame = {
            "symbol": ["A"] * ROW_COUNT,
            "event_time": times,
            "known_time": times,
            "size": sizes,
        }
        client.import_frame("trades", frame | {"price": np.full(ROW_COUNT, 10.5)})
        client.open_dataset("trades")
        min_size = 100 if IS_CONTROL else 10_000
        runs = [
            client.start_live(FLOW.format(hours=hours, min_size=min_size)) for hours in range(6, 16)
        ]

        def list_dead_workers() -> list[str]:
            return [name for name in WORKERS if cluster.get_process_id(name) is None]

        def has_outcome() -> bool:
            statuses = [client.get_run(run.run_id).status for run in runs]
            return all(
                status.state != "running" or status.published_window_count >= 10
                for status in statuses
            )

        wait_until(lambda: list_dead_workers() or has_outcome(), 150, "10 windows of each stream")
        time.sleep(5)
        logs = [
            (cluster.cluster_directory / "logs" / f"{name}.log").read_text()
            for name in list_dead_workers()
        ]
        check_promise(
            not logs, f"{len(logs)} workers ended: {[log.splitlines()[-1][:100] for log in logs]}"
        )


run_reproduction(main)
