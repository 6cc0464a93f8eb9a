"""With `delay 5m`, a run over a month in which 19 of 20 keys came an hour late has no note.

In the control, no record is late.
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

DAY_COUNT, KEY_COUNT, LATE_DAY_COUNT = 2500, 200, 20
FLOW = "input prices\nbar 1d\ndelay 5m\noutput rank = cs_rank(last(prices.close))\n"


def create_rows() -> pd.DataFrame:
    times = pd.date_range("2014-01-02", periods=DAY_COUNT, tz="UTC").repeat(KEY_COUNT)
    return pd.DataFrame(
        {
            "symbol": [f"S{index:03}" for index in range(KEY_COUNT)] * DAY_COUNT,
            "event_time": times,
            "known_time": times,
        }
    )


def main() -> None:
    rows = create_rows()
    key_indexes = np.tile(np.arange(KEY_COUNT), DAY_COUNT)
    last_timely_time = rows["event_time"].max() - pd.Timedelta(days=LATE_DAY_COUNT)
    is_late = (rows["event_time"] > last_timely_time) & (key_indexes % 20 > 0) & (not IS_CONTROL)
    rows["known_time"] += pd.to_timedelta(is_late.astype(int), unit="h")
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("prices", rows.assign(close=key_indexes + 0.5))
        client.seal_snapshot()
        try:
            run = client.run_flow(FLOW, start=last_timely_time, show_progress=False)
        except fenceline.FencelineError as error:
            if IS_CONTROL or "delay" not in str(error):
                raise
            return
        key_counts = run.to_pandas().groupby("window_end").size()
        check_promise(
            key_counts.min() == KEY_COUNT or any("delay" in note for note in run.status.notes),
            f"{(key_counts < KEY_COUNT).sum()} of {len(key_counts)} windows rank "
            f"{key_counts.min()} of {KEY_COUNT} keys; the notes are {run.status.notes}",
        )


run_reproduction(main)
