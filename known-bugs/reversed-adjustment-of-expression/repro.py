"""A split factor in the wrong direction is accepted if an expression computes its ratios.

The control divides by the factor.
"""

import sys
from pathlib import Path

import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

FLOW = f"""input p
input splits
bar 1d
let x = last(p.p) {"/" if IS_CONTROL else "*"} adjustment_factor(splits.new / splits.old)
output growth = x / lag(x, 1)
"""


def main() -> None:
    times = pd.date_range("2024-01-02", periods=6, tz="UTC")
    prices = [100.0] * 3 + [50.0] * 3
    quotes = pd.DataFrame({"symbol": "A", "event_time": times, "p": prices})
    splits = pd.DataFrame({"symbol": "A", "event_time": times[3:4], "new": 2.0, "old": 1.0})
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("p", quotes, known_delay="0s")
        client.import_frame("splits", splits, known_delay="0s", sparse=True)
        client.seal_snapshot()
        try:
            run = client.run_flow(FLOW, show_progress=False)
        except fenceline.FencelineError as error:
            if IS_CONTROL or "split" not in str(error):
                raise
            return
        growth = run.to_pandas()["growth"].tolist()
        check_promise(set(growth) == {1.0}, f"only a split happened, but growth is {growth}")


run_reproduction(main)
