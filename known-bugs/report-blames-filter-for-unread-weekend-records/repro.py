"""A report is refused for weekend records of a key that the flow does not read.

In the control, that key has no records on weekends.
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

KEY_COUNT = 6
FLOW = """input p keys ["S0", "S1", "S2", "S3", "S4"]
bar 1d
output ret = last(p.ret)
output score = last(p.score)
filter last(p.close) > 5
"""


def create_rows(times: pd.DatetimeIndex) -> pd.DataFrame:
    keys = [f"S{index}" for index in range(KEY_COUNT)] * len(times)
    times = times.repeat(KEY_COUNT)
    return pd.DataFrame({"symbol": keys, "event_time": times, "known_time": times})


def main() -> None:
    generator = np.random.default_rng(1)
    rows = create_rows(pd.date_range("2024-01-02", periods=38, tz="UTC"))
    is_weekday = rows.event_time.dt.weekday < 5
    rows = rows[is_weekday if IS_CONTROL else is_weekday | (rows.symbol == "S5")]
    returns, scores = generator.normal(size=(2, len(rows)))
    rows = rows.assign(close=100.5, ret=returns / 100, score=scores).reset_index(drop=True)
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("p", rows)
        client.seal_snapshot()
        run = client.run_flow(FLOW, show_progress=False)
        assert len(run.to_pandas()) == (rows.symbol != "S5").sum()
        try:
            run.plot_report("score", "ret")
        except fenceline.InvalidRequestError as error:
            check_promise(False, f"the filter removed no row, but the report is refused: {error}")


run_reproduction(main)
