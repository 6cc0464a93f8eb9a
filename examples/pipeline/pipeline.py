"""From daily files to features, a walk-forward model, a portfolio and a live equity curve.

Start a cluster with `fenceline cluster up`, then run this file with LightGBM installed. It writes
its files to the working directory. Each `# %%` starts a notebook cell.
"""

# %% Write synthetic closes from 2021 to yesterday, where a tenth of a return reverses in two days.
from pathlib import Path

import lightgbm
import numpy as np
import pandas as pd

import fenceline

FLOWS = Path(__file__).parent
FEATURES = ["volatility", "momentum_1", "momentum_5", "momentum_20"]
SYMBOLS = [f"S{index:02d}" for index in range(100)]

client = fenceline.connect()
today = pd.Timestamp.now("UTC").normalize()
backtest_end = today - pd.Timedelta(days=14)
times = pd.bdate_range("2021-01-04T00:00Z", today - pd.Timedelta(days=1)) + pd.Timedelta(hours=16)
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
is_recent = days["known_time"] > backtest_end
days[~is_recent].to_csv("history.csv", index=False)
days[is_recent].to_csv("recent.csv", index=False)

# %% Publish the features.
client.import_files("days", "history.csv")
client.seal_snapshot("days", frontier=backtest_end)
features = client.run_flow(FLOWS / "features.flow")


# %% Train a model for each half year. A label is the return that a position would have earned, and
# it is known two windows after its features. No model sees a label from after its own known time.
def fit_model(training: fenceline.TrainingSet) -> lightgbm.Booster:
    options = {"num_leaves": 7, "min_data_in_leaf": 500, "verbose": -1, "num_threads": 1}
    return lightgbm.train(options, lightgbm.Dataset(training.features, training.labels), 30)


half_years = pd.date_range("2022-01-01T00:00Z", backtest_end, freq="6MS")
client.train_walk_forward("ranker", fit_model, features, "ret", 2, half_years, columns=FEATURES)
client.seal_snapshot("days", "ranker", frontier=backtest_end)

# %% Score, and plot the signal's report.
alpha = client.run_flow(FLOWS / "alpha.flow", start="2022-01-01")
report = alpha.plot_report("score", "ret")
report.figure.savefig("report.png")
print(f"mean rank IC: {report.windows['rank_ic'].mean():.3f}")

# %% Backtest the portfolio.
client.run_flow(FLOWS / "portfolio.flow")
print(client.run_flow(FLOWS / "equity.flow").to_pandas().tail(3))

# %% Go live under an alias. The stream starts those of its inputs, continues the backtest's states
# from their checkpoints, and catches up. It then publishes a window an hour after each close.
client.import_files("days", "recent.csv")
client.open_dataset("days")
stream = client.start_live(FLOWS / "equity.flow", start=backtest_end)
client.set_alias("equity@latest", "production")
for window in client.subscribe_results("equity@production", after=backtest_end, end=times[-2]):
    print(f"production at {window.window_end}: {window.values}")

# %% Send today's closes. A real feed does so after each close, and the stream keeps running.
with client.open_producer("days", "closes", repeats="revisions") as producer:
    closes = days.tail(len(SYMBOLS))[["symbol", "close"]]
    producer.append_frame(closes.assign(event_time=pd.Timestamp.now("UTC")))
print(f"stream: {stream.run_id}")
stream.stop()
