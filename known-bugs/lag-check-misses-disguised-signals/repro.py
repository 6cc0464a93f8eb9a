"""The look-ahead check accepts a signal that is named like a price.

The control writes lag(first_release(...), 1).
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

DAY_COUNT, KEY_COUNT = 400, 200
MARK = "first_release" if IS_CONTROL else ""
PREAMBLE = f"""input estimates
input prices
bar 1d
let target = lag({MARK}(last(estimates.price)), 1)
"""
STATEMENTS = [
    "output profit = cs_sum(if(last(prices.is_up), target, 0))",
]


def create_rows() -> pd.DataFrame:
    times = pd.date_range("2014-01-02", periods=DAY_COUNT, tz="UTC").repeat(KEY_COUNT)
    keys = [f"S{index:03}" for index in range(KEY_COUNT)] * DAY_COUNT
    return pd.DataFrame({"symbol": keys, "event_time": times, "known_time": times})


def main() -> None:
    generator = np.random.default_rng(1)
    rows, shape = create_rows(), (DAY_COUNT, KEY_COUNT)
    # First releases are noise. 2% are revised after the close, and the next close reacts to that.
    is_revised, revised_values = generator.random(shape) < 0.02, 2 * generator.normal(size=shape)
    returns = 0.015 * generator.normal(size=shape)
    returns[1:] += 0.01 * (is_revised * revised_values)[:-1]
    closes = 100 * np.cumprod(1 + returns, axis=0).ravel()
    revisions = rows.assign(
        known_time=rows["event_time"] + pd.Timedelta(hours=3), surprise=revised_values.ravel()
    )[is_revised.ravel()]
    estimates = pd.concat([rows.assign(surprise=generator.normal(size=shape).ravel()), revisions])
    estimates["price"] = estimates["surprise"]
    prices = rows.assign(close=closes, is_up=1.0 * (returns.ravel() > 0))
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("estimates", estimates, repeats="revisions")
        client.import_frame("prices", prices)
        client.seal_snapshot()
        errors = []
        for statement in STATEMENTS:
            try:
                run = client.run_flow(PREAMBLE + statement, show_progress=False)
            except fenceline.CompileError as error:
                if IS_CONTROL or "first_release" not in str(error):
                    raise
                continue
            profits = run.to_pandas().groupby("window_end")["profit"].mean().dropna()
            sharpe_ratio = profits.mean() / profits.std() * 252**0.5
            print(f"{statement!r}: Sharpe ratio {sharpe_ratio:.2f}, notes {run.status.notes}")
            if abs(sharpe_ratio) > 2 and "first_release" not in str(run.status.notes):
                errors.append(f"{statement!r} gives noise a Sharpe ratio of {sharpe_ratio:.2f}")
        check_promise(not errors, "; ".join(errors))


run_reproduction(main)
