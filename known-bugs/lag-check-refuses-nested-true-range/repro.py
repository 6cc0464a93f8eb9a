"""The look-ahead check refuses the growth of a true range, depending on how its maximum is nested.

The control nests the same three terms to the left, and omits the other refused expressions.
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

OPTIONS = ("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1)
PREAMBLE = """input p
bar 1d
let close = last(p.close)
let high = last(p.high)
let low = last(p.low)
let up = abs(high - lag(close, 1))
let down = abs(low - lag(close, 1))
let left_range = greatest(greatest(high - low, up), down)
let right_range = greatest(high - low, greatest(up, down))
output value = """
EXPRESSIONS = (
    ["cs_mean(left_range / lag(left_range, 1))"]
    if IS_CONTROL
    else [
        "cs_mean(right_range / lag(right_range, 1))",
        "cs_mean((left_range / close) / lag(left_range / close, 1))",
        "ts_mean(log(if(close > 5, close / lag(close, 1), 1)) - lag(last(p.rate), 1), 20)",
    ]
)


def main() -> None:
    times = pd.date_range("2024-01-02", periods=30, tz="UTC")
    closes = 100.0 + np.arange(30)
    prices = pd.DataFrame({"symbol": "A", "event_time": times, "close": closes, "rate": 1e-4})
    with Cluster(*OPTIONS) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("p", prices.assign(high=closes + 1, low=closes - 1), known_delay="0s")
        client.seal_snapshot()
        refused = []
        for expression in EXPRESSIONS:
            try:
                client.run_flow(PREAMBLE + expression, show_progress=False)
            except fenceline.CompileError as error:
                if "first_release" not in str(error):
                    raise
                refused.append(expression)
        check_promise(not refused, f"refused as look-ahead: {'; '.join(refused)}")


run_reproduction(main)
