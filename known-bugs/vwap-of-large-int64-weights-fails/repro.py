"""Statistics of a VWAP fail if its int64 weights reach 2^53, although nothing cancels.

In the control, the weights are below 2^53.
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

KEY_COUNT = 5
MAX_SIZE = 10**9 if IS_CONTROL else 4 * 10**18
PREAMBLE = """input t
bar 1d
let vwap = sum(t.price * t.size) / sum(t.size)
output x = """
EXPRESSIONS = ["diff(vwap, 1)", "ts_std(vwap, 5)", "cs_zscore(vwap)"]


def create_rows(times: pd.DatetimeIndex) -> pd.DataFrame:
    keys = [f"S{index}" for index in range(KEY_COUNT)] * len(times)
    times = times.repeat(KEY_COUNT)
    return pd.DataFrame({"symbol": keys, "event_time": times, "known_time": times})


def main() -> None:
    generator = np.random.default_rng(1)
    rows = create_rows(pd.date_range("2024-01-02", periods=80, freq="6h", tz="UTC"))
    rows["price"] = generator.uniform(10, 20, len(rows))
    rows["size"] = generator.integers(1, MAX_SIZE, len(rows))
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("t", rows)
        client.seal_snapshot()
        failures = []
        for expression in EXPRESSIONS:
            try:
                client.run_flow(PREAMBLE + expression, show_progress=False)
            except fenceline.RunFailedError as error:
                if "2^53" not in str(error):
                    raise
                failures.append(expression)
        check_promise(not failures, f"LIMIT_EXCEEDED for {failures}")


run_reproduction(main)
