"""From daily files to features, a walk-forward model, a portfolio and its equity curve.

Start a cluster with `fenceline cluster up`, then run this file with LightGBM installed. It writes
its files to the working directory. Each `# %%` starts a notebook cell.
"""

# %% Write two years of synthetic closes, in which a tenth of a return reverses two days later.
from pathlib import Path

import lightgbm
import numpy as np
import pandas as pd

import fenceline

FLOWS = Path(__file__).parent
FEATURES = ["volatility", "momentum_1", "momentum_5", "momentum_20"]
SYMBOLS = [f"S{index:02d}" for index in range(100)]

client = fenceline.connect()
times = pd.bdate_range("2021-01-04", "2022-12-30", tz="UTC") + pd.Timedelta("16h")
shocks = np.random.default_rng(1).normal(0, 0.015, (len(times), len(SYMBOLS)))
shocks[2:] -= 0.1 * shocks[:-2]
days = pd.DataFrame(
    {
        "symbol": np.tile(SYMBOLS, len(times)),
        "event_time": times.repeat(len(SYMBOLS)),
        "known_time": times.repeat(len(SYMBOLS)),
        "close": 100 * np.exp(shocks.cumsum(axis=0).ravel()),
    }
)
is_last_day = days["event_time"] == times[-1]
days[~is_last_day].to_csv("history.csv", index=False)
days[is_last_day].to_csv("last_day.csv", index=False)

# %% Publish the features.
client.import_files("days", "history.csv")
client.seal_snapshot("days", frontier="2022-12-30")
rows = client.run_flow(FLOWS / "features.flow").to_pandas()

# %% Train a model for each quarter. A label is the return that a position would have earned, and
# it is known two windows after its features. No model sees a label from after its own known time.
by_key = rows.groupby("key")
rows["label"], rows["label_time"] = by_key["ret"].shift(-2), by_key["as_of"].shift(-2)
for known_time in pd.date_range("2022-01-01", periods=4, freq="QS", tz="UTC"):
    training = rows[rows["label_time"] <= known_time].dropna()
    options = {"num_leaves": 7, "min_data_in_leaf": 500, "verbose": -1, "num_threads": 1}
    model = lightgbm.train(options, lightgbm.Dataset(training[FEATURES], training["label"]), 30)
    model.save_model("ranker.txt")
    client.add_model("ranker", "ranker.txt", known_time=known_time)
client.seal_snapshot("days", "ranker", frontier="2022-12-30")

# %% Score, and plot the signal's report.
alpha = client.run_flow(FLOWS / "alpha.flow", start="2022-01-01")
report = alpha.plot_report("score", "ret")
report.figure.savefig("report.png")
print(f"mean rank IC: {report.windows['rank_ic'].mean():.3f}")

# %% Backtest the portfolio.
client.run_flow(FLOWS / "portfolio.flow")
print(client.run_flow(FLOWS / "equity.flow").to_pandas().tail(3))

# %% Keep the chain current under an alias. The next day's file continues its states.
current = client.run_flow(FLOWS / "equity.flow", on_seal=True)
client.set_alias("equity@latest", "production")
client.import_files("days", "last_day.csv")
client.seal_snapshot("days", "ranker", frontier="2022-12-31")
window = next(client.subscribe_results("equity@production", after="2022-12-30"))
print(f"production at {window.window_end}: {window.values}")
current.cancel()
