"""A return column divided by the lag of another column of its dataset looks ahead without a note.

The control writes lag(first_release(...), 1).
"""

import sys
from pathlib import Path

import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

SIGNAL = "first_release(last(p.side))" if IS_CONTROL else "last(p.side)"
FLOW = f"input stocks as p\nbar 1d\noutput profit = cs_sum(last(p.ret) / lag({SIGNAL}, 1))"
# The side is 1 at the close, and is revised to -1 before the price falls.
ROWS = [
    ("A", "2024-01-02T00:00Z", "2024-01-02T00:00Z", 1.0, 0.0),
    ("A", "2024-01-02T00:00Z", "2024-01-02T03:00Z", -1.0, 0.0),
    ("A", "2024-01-03T00:00Z", "2024-01-03T00:00Z", 1.0, -0.1),
]


def main() -> None:
    rows = pd.DataFrame(ROWS, columns=["symbol", "event_time", "known_time", "side", "ret"])
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("stocks", rows, repeats="revisions")
        client.seal_snapshot(frontier="2024-01-03T00:00Z")
        try:
            run = client.run_flow(FLOW, show_progress=False)
        except fenceline.CompileError as error:
            if IS_CONTROL or "first_release" not in str(error):
                raise
            return
        profit = run.to_pandas()["profit"].iloc[-1]
        check_promise(profit == -0.1, f"the position lost 0.1, but the backtest has {profit=}")


run_reproduction(main)
