"""The look-ahead check refuses a lag that a threshold on a column of fundamentals selects.

The control marks each lag with restated.
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

DAY_COUNT, KEY_COUNT = 30, 5
MARK = "restated" if IS_CONTROL else ""
PREAMBLE = f"""input p
bar 1d
let close = last(p.close)
let momentum = lag({MARK}(close), 5) / lag({MARK}(close), 20) - 1
output x = """
EXPRESSIONS = [
    "cs_mean(if(last(p.eps) > 0, momentum, null))",
]


def create_rows() -> pd.DataFrame:
    times = pd.date_range("2014-01-02", periods=DAY_COUNT, tz="UTC").repeat(KEY_COUNT)
    keys = [f"S{index:03}" for index in range(KEY_COUNT)] * DAY_COUNT
    return pd.DataFrame({"symbol": keys, "event_time": times, "known_time": times})


def main() -> None:
    values = np.linspace(1, 2, DAY_COUNT * KEY_COUNT)
    rows = create_rows().assign(close=values, eps=values)
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("p", rows)
        client.seal_snapshot()
        refused = []
        for expression in EXPRESSIONS:
            try:
                client.run_flow(PREAMBLE + expression, show_progress=False)
            except fenceline.CompileError as error:
                if "first_release" not in str(error):
                    raise
                refused.append(expression)
        check_promise(not refused, f"the check refuses {refused}")


run_reproduction(main)
