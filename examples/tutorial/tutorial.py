"""From a CSV file to a plotted backtest to a live stream of the same flow.

Start a cluster with `fenceline cluster up`, then run this file. It writes ticks.csv and
backtest.png to the working directory. Each `# %%` starts a notebook cell.
"""

# %% Connect to the local cluster.
import itertools
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np
import pandas as pd

import fenceline

FLOW_FILE = Path(__file__).with_name("reversion.flow")
SYMBOLS = [f"S{index:02d}" for index in range(20)]

client = fenceline.connect()
rng = np.random.default_rng(1)

# %% Write 30 minutes of synthetic prices. 1% are first reported 0.2% too high, and corrected later.
times = pd.date_range("2024-01-02 14:30:00.5", periods=1_800, freq="1s", tz="UTC")
shape = (len(times), len(SYMBOLS))
log_prices = rng.normal(0, 2e-4, shape).cumsum(axis=0) + rng.normal(0, 1e-4, shape)
ticks = pd.DataFrame(
    {
        "symbol": np.tile(SYMBOLS, len(times)),
        "event_time": times.repeat(len(SYMBOLS)),
        "known_time": times.repeat(len(SYMBOLS)) + pd.Timedelta("5ms"),
        "price": 100 * np.exp(log_prices.ravel()),
    }
)
corrections = ticks.sample(frac=0.01, random_state=1)
corrections["known_time"] += pd.Timedelta("20s")
ticks.loc[corrections.index, "price"] *= 1.002
pd.concat([ticks, corrections]).to_csv("ticks.csv", index=False)

# %% Import it, seal a snapshot and run the backtest.
client.import_files("ticks", "ticks.csv", repeats="revisions")
snapshot_id = client.seal_snapshot("ticks")
period: fenceline.RunOptions = {"snapshot": snapshot_id, "end": "2024-01-02T15:00:00Z"}
run = client.run_flow(FLOW_FILE, **period)
published = run.to_pandas()
print(published.tail())

# %% Plot what was known at each time against the corrected prices, and a sweep over n.
figure, (price_axes, profit_axes) = plt.subplots(2, figsize=(9, 6), sharex=True, layout="tight")
as_known = published[published["key"] == "S00"]
corrected = client.read_dataset("ticks", as_of="2024-01-02T15:00:00Z", keys=["S00"]).to_pandas()
price_axes.plot(as_known["window_end"], as_known["price"], label="as known at the time")
price_axes.plot(corrected["event_time"], corrected["price"], label="after corrections")
price_axes.set_title("Price of S00")
price_axes.legend()

for sweep_run in client.run_sweep(FLOW_FILE, {"n": [5, 30, 120]}, **period):
    profit = sweep_run.to_pandas().groupby("window_end")["profit"].mean().cumsum()
    profit_axes.plot(profit, label=f"n = {sweep_run.status.params['n']:.0f}")
profit_axes.set_title("Cumulative profit")
profit_axes.legend()
figure.savefig("backtest.png")

# %% Ask where one value came from, and how far hindsight would have moved the results.
explanation = run.explain_value("2024-01-02T14:45:00Z", "S00", "position")
print({name: explanation[name] for name in ("values", "as_of", "worker_id", "fence_token")})
for column in run.measure_drift()["columns"]:
    print(f"{column['column']}: {column['changed_count']} of {column['value_count']} would change")

# %% Run the same flow live. The cluster stamps each row's known time on arrival.
with client.open_producer("ticks", "tutorial", repeats="records") as producer:
    stream = client.start_live(FLOW_FILE)
    for window in itertools.islice(client.subscribe_results(stream), 6):
        print(f"{window.window_end}: {len(window.keys)} rows, hash {window.content_hash[:12]}")
        prices = 100 + rng.normal(0, 0.02, len(SYMBOLS))
        producer.append_frame(
            pd.DataFrame(
                {"symbol": SYMBOLS, "event_time": pd.Timestamp.now("UTC"), "price": prices}
            )
        )
    stream.stop()
