"""A stream gets no note that its feed's records miss their bar, if the dataset has a history.

The control has one row of history.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import pandas as pd

import fenceline
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

HISTORY_ROW_COUNT = 1 if IS_CONTROL else 100_000
KEYS = [f"K{index}" for index in range(200)]


def main() -> None:
    with Cluster() as cluster:
        client = fenceline.connect(cluster.config_file)
        times = pd.date_range(
            end=pd.Timestamp.now("UTC").floor("D"), periods=HISTORY_ROW_COUNT, freq="s"
        )
        client.import_frame(
            "bars",
            pd.DataFrame({"symbol": "K0", "event_time": times, "known_time": times, "price": 1.5}),
        )
        with client.open_producer("bars", "vendor", repeats="records") as producer:
            run = client.start_live("input bars\nbar 1s\noutput price = last(bars.price)\n")
            for _ in range(30):  # Each bar's records arrive just after its end.
                time.sleep(1.05 - time.time() % 1)
                producer.append_frame(
                    pd.DataFrame(
                        {
                            "symbol": KEYS,
                            "event_time": pd.Timestamp.now("UTC").floor("s"),
                            "price": 1.5,
                        }
                    )
                )
            for _ in range(4):
                status = cluster.send_request(f"runs/{run.run_id}")
                time.sleep(1)
        row_count = len(cluster.send_request(f"results/{run.run_id}?format=jsonl").splitlines())
        print(status["notes"])
        check_promise(
            row_count or status["notes"],
            f"{status['published_window_count']} windows have no row, and the run has no note",
        )


run_reproduction(main)
