"""The look-ahead check accepts a lagged cross-section that is selected by a later return, if that
return has no lag.

The control writes lag(first_release(...), 1).
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

DAY_COUNT, KEY_COUNT, REVISED_FRACTION = 400, 200, 0.02
MARK = "first_release" if IS_CONTROL else ""
PREAMBLE = f"""input estimates
input prices
bar 1d
let open   = last(prices.open)
let close  = last(prices.close)
let ret    = close / lag(close, 1) - 1
let signal = {MARK}(last(estimates.surprise))
let weight = {MARK}(cs_zscore(last(estimates.surprise)))
"""
STATEMENTS = [
    "output profit = cs_sum(if(close > open, lag(weight, 1), 0)) - cs_sum(if(close < open, "
    "lag(weight, 1), 0))",
    "output profit = cs_mean(if(last(prices.total_return) > 0, lag(weight, 1), null))",
    "output profit = lag(weight, 1)\nfilter close / open - 1 > 0",
]


def create_rows() -> pd.DataFrame:
    times = pd.date_range("2014-01-02", periods=DAY_COUNT, tz="UTC").repeat(KEY_COUNT)
    return pd.DataFrame(
        {
            "symbol": [f"S{index:03}" for index in range(KEY_COUNT)] * DAY_COUNT,
            "event_time": times,
            "known_time": times,
        }
    )


def main() -> None:
    generator = np.random.default_rng(1)
    rows, shape = create_rows(), (DAY_COUNT, KEY_COUNT)
    # First releases are noise. A revision comes 3 hours after the close, and the next close reacts
    # to it.
    is_revised, revised_values = (
        generator.random(shape) < REVISED_FRACTION,
        2 * generator.normal(size=shape),
    )
    returns = 0.015 * generator.normal(size=shape)
    returns[1:] += 0.01 * (is_revised * revised_values)[:-1]
    closes = 100 * np.cumprod(1 + returns, axis=0)
    revisions = rows.assign(
        known_time=rows["event_time"] + pd.Timedelta(hours=3), surprise=revised_values.ravel()
    )[is_revised.ravel()]
    estimates = pd.concat([rows.assign(surprise=generator.normal(size=shape).ravel()), revisions])
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("estimates", estimates, repeats="revisions")
        client.import_frame(
            "prices",
            rows.assign(
                close=closes.ravel(),
                open=(closes / (1 + returns)).ravel(),
                total_return=returns.ravel(),
            ),
        )
        client.seal_snapshot()
        errors = []
        for statement in STATEMENTS:
            try:
                run = client.run_flow(PREAMBLE + statement, show_progress=False)
            except fenceline.CompileError as error:
                if IS_CONTROL or "first_release" not in str(error):
                    raise
                print(f"{statement!r} is refused")
                continue
            profits = run.to_pandas().groupby("window_end")["profit"].mean().dropna()
            sharpe_ratio = profits.mean() / profits.std() * 252**0.5
            print(
                f"{statement!r} has a Sharpe ratio of {sharpe_ratio:.2f}, and the notes "
                f"{run.status.notes}"
            )
            if abs(sharpe_ratio) > 3 and not any(
                "first_release" in note for note in run.status.notes
            ):
                errors.append(f"{statement!r} gives noise a Sharpe ratio of {sharpe_ratio:.2f}")
        check_promise(not errors, "; ".join(errors))


run_reproduction(main)
