"""The look-ahead check refuses momentum in a universe of large or liquid stocks.

The control makes the same comparisons with the column volume.
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

KEY_COUNT = 6
SIZE, LIQUIDITY = ("volume", "volume") if IS_CONTROL else ("market_cap", "turnover")
PREAMBLE = f"""input p
bar 1d
let close = last(p.close)
let size = last(p.{SIZE})
let liquidity = last(p.{LIQUIDITY})
let momentum = lag(close, 5) / lag(close, 20) - 1
output x = """
EXPRESSIONS = [
    "cs_mean(if(size > cs_median(size), momentum, null))",
    "cs_mean(if(size > cs_quantile(size, 0.2), momentum, null))",
    "cs_mean(if(liquidity > ts_mean(liquidity, 5), momentum, null))",
    "cs_mean(momentum / ts_mean(liquidity, 5))",
]


def create_rows(times: pd.DatetimeIndex) -> pd.DataFrame:
    keys = [f"S{index}" for index in range(KEY_COUNT)] * len(times)
    times = times.repeat(KEY_COUNT)
    return pd.DataFrame({"symbol": keys, "event_time": times, "known_time": times})


def main() -> None:
    generator = np.random.default_rng(1)
    rows = create_rows(pd.date_range("2024-01-02", periods=30, tz="UTC"))
    for name in ("close", "market_cap", "turnover", "volume"):
        rows[name] = generator.uniform(10, 20, len(rows))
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
