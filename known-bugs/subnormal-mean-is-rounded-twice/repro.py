"""`cs_mean` is one unit in the last place off for means just below the least normal float64. The
control scales the values by 2^100.
"""

import sys
from fractions import Fraction
from pathlib import Path

import numpy as np
import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

DAY_COUNT, KEY_COUNT = 200, 7


def main() -> None:
    values = np.random.default_rng(1).uniform(1e-308, 2.2e-308, (DAY_COUNT, KEY_COUNT)) * (
        2.0**100 if IS_CONTROL else 1
    )
    times = pd.date_range("2024-01-02", periods=DAY_COUNT, tz="UTC").repeat(KEY_COUNT)
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame(
            "values",
            pd.DataFrame(
                {"symbol": list("ABCDEFG") * DAY_COUNT, "event_time": times, "x": values.ravel()}
            ),
            known_delay="0s",
        )
        client.seal_snapshot()
        means = client.run_flow(
            "input values\nbar 1d\noutput mean = cs_mean(last(values.x))", show_progress=False
        ).to_pandas()["mean"]
        expected_means = [float(sum(map(Fraction, row)) / KEY_COUNT) for row in values]
        errors = [
            (mean, expected)
            for mean, expected in zip(means, expected_means, strict=True)
            if mean != expected
        ]
        check_promise(
            not errors,
            f"{len(errors)} of {DAY_COUNT} means are not the rounded exact mean, such as (got, "
            f"expected) = {errors[:1]}",
        )


run_reproduction(main)
