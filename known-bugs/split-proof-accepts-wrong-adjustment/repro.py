"""The compiler accepts price * volume divided by the split factor, although the same flow shows
that the product has no unit.

The traded value never changes, but its published growth is 2 at the split. The control does not
divide it.
"""

import sys
from pathlib import Path

import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

FLOW = f"""input prices as p
input splits
bar 1d
let f      = adjustment_factor(splits.ratio)
let close  = last(p.close) / f
let volume = sum(p.volume) * f
let traded = sum(p.close * p.volume){"" if IS_CONTROL else " / f"}
output close_growth  = close / lag(close, 1)
output volume_growth = volume / lag(volume, 1)
output traded_growth = traded / lag(traded, 1)
"""
# The case of the journal.
VOLUME_FLOW = f"""input prices as p
input splits
bar 1d
let volume = sum(p.volume) {"*" if IS_CONTROL else "/"} adjustment_factor(splits.ratio)
output volume_growth = volume / lag(volume, 1)
"""


def main() -> None:
    times = pd.date_range("2024-01-02", periods=6, tz="UTC")
    prices = pd.DataFrame(
        {
            "symbol": "A",
            "event_time": times,
            "close": [100.0] * 3 + [50.0] * 3,
            "volume": [10.0] * 3 + [20.0] * 3,
        }
    )
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("prices", prices, known_delay="0s")
        client.import_frame(
            "splits",
            pd.DataFrame({"symbol": "A", "event_time": times[3:4], "ratio": 2.0}),
            known_delay="0s",
            sparse=True,
        )
        client.seal_snapshot()
        errors = []
        for flow, column in ((FLOW, "traded_growth"), (VOLUME_FLOW, "volume_growth")):
            try:
                run = client.run_flow(flow, show_progress=False)
            except fenceline.CompileError as error:
                if IS_CONTROL or not any(
                    word in str(error) for word in ("split", "adjust", "shares")
                ):
                    raise
                continue
            if set(values := run.to_pandas()[column].tolist()) != {1.0} and not run.status.notes:
                errors.append(f"{column} is {values}")
        check_promise(
            not errors, f"only a split happened, but {' and '.join(errors)}, without a note"
        )


run_reproduction(main)
