"""Rounding noise around 0 has a correlation, and a slope if it is imported.

In the control, the variable is exactly 0.
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

DAY_COUNT = 60
FLOW = """input p
bar 1d
let y = last(p.y)
let vwap = last(p.vwap)
output y = y
output correlation = ts_corr(y, vwap / lag(vwap, 1) - 1, 40)
output imported_slope = ts_beta(y, last(p.ret), 40)
"""


def main() -> None:
    generator = np.random.default_rng(1)
    sizes = np.ones(DAY_COUNT) if IS_CONTROL else generator.uniform(1, 9, DAY_COUNT)
    vwap = pd.Series(23.7 * sizes / sizes)
    times = pd.date_range("2024-01-02", periods=DAY_COUNT, tz="UTC")
    rows = pd.DataFrame({"symbol": "A", "event_time": times, "vwap": vwap})
    rows = rows.assign(ret=vwap.pct_change(), y=generator.normal(size=DAY_COUNT))
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("p", rows, known_delay="0s")
        client.seal_snapshot()
        results = client.run_flow(FLOW, show_progress=False).to_pandas()
        values = results[["correlation", "imported_slope"]].iloc[-1].dropna()
        check_promise(values.empty, f"a constant price gives {values.to_dict()}")


run_reproduction(main)
