"""A training set silently omits the labels that the filter of an input flow has removed.

The control has no filter.
"""

import sys
import warnings
from pathlib import Path

import numpy as np
import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

DAY_COUNT, KEY_COUNT = 500, 60
FLOW = """flow features
input prices
bar 1d
let close = last(prices.close)
output ret = close / lag(close, 1) - 1
output score = last(prices.beta)
"""
FILTER = "" if IS_CONTROL else "filter ret > -0.01"
READER = (
    'input "features@1" as f\nbar 1d\noutput ret = last(f.ret)\noutput rank = '
    "cs_rank(last(f.score))\n"
)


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
    betas, market = np.linspace(0.5, 1.5, KEY_COUNT), 0.01 * generator.normal(size=(DAY_COUNT, 1))
    returns = betas * (market - market.mean()) + 0.005 * generator.normal(
        size=(DAY_COUNT, KEY_COUNT)
    )
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame(
            "prices",
            create_rows().assign(
                close=(100 * np.cumprod(1 + returns, axis=0)).ravel(),
                beta=np.tile(betas, DAY_COUNT),
            ),
        )
        client.seal_snapshot()
        client.run_flow(FLOW + FILTER, show_progress=False)
        run = client.run_flow(READER, show_progress=False)
        with warnings.catch_warnings(record=True) as caught:
            warnings.simplefilter("always")
            try:
                labels = client.get_training_set(run, (run, "ret"), 1, "2015-05-01").labels
            except fenceline.FencelineError as error:
                if IS_CONTROL or "filter" not in str(error):
                    raise
                return
        print(f"{len(labels)} labels have a mean of {labels.mean():.5f}")
        check_promise(
            labels.mean() < 0.001 or caught,
            f"the labels of a random walk have a mean of {labels.mean():.2%} a day, without a "
            "warning",
        )


run_reproduction(main)
