"""A model that was trained on a whole history and added with an earlier known time backtests
without a note.

The control trains on the first half only, with its receipt.
"""

import sys
from pathlib import Path

import lightgbm
import numpy as np
import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

DAY_COUNT, KEY_COUNT = 200, 50
FEATURES = (
    "flow features\ninput noise\nbar 1d\noutput x = last(noise.x)\noutput y = last(noise.y)\n"
    "output ret = last(noise.ret)\n"
)
BACKTEST = """input noise
input ranker
bar 1d
let score = first_release(predict(ranker, [last(noise.x), last(noise.y)]))
output ic = cs_corr(lag(score, 1), last(noise.ret))
"""


def main() -> None:
    times = pd.date_range("2020-01-02", periods=DAY_COUNT, tz="UTC")
    noise = pd.DataFrame(
        np.random.default_rng(1).normal(size=(DAY_COUNT * KEY_COUNT, 3)), columns=["x", "y", "ret"]
    )
    noise["symbol"] = [f"S{index:02}" for index in range(KEY_COUNT)] * DAY_COUNT
    noise["event_time"] = times.repeat(KEY_COUNT)
    known_time = times[DAY_COUNT // 2]
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("noise", noise, known_delay="0s")
        client.seal_snapshot()
        features = client.run_flow(FEATURES, show_progress=False)
        training = client.get_training_set(
            features, "ret", horizon=1, as_of=known_time if IS_CONTROL else times[-1]
        )
        options = {"num_leaves": 63, "min_data_in_leaf": 5, "verbose": -1, "num_threads": 1}
        model = lightgbm.train(options, lightgbm.Dataset(training.features, training.labels), 50)
        output = ""
        if IS_CONTROL:
            client.add_model("ranker", model, trained_on=training.receipt)
        else:
            model.save_model(file := cluster.directory / "model.txt")
            result = cluster.try_command(
                "model", "add", "ranker", file, "--known-time", known_time.isoformat()
            )
            if "receipt" in (output := result.stdout + result.stderr):
                return  # A refusal or a note.
            result.check_returncode()
        client.seal_snapshot("ranker", frontier=times[-1])
        run = client.run_flow(BACKTEST, start=known_time, show_progress=False)
        mean_ic = run.to_pandas()["ic"].mean()
        print(f"mean IC: {mean_ic:.3f}")
        check_promise(
            mean_ic < 0.05 or run.status.notes,
            f"pure noise has a mean IC of {mean_ic:.3f}, without a note; `model add` printed: "
            f"{output}",
        )


run_reproduction(main)
