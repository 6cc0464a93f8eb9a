"""Regressions without `fixed_effects` publish slopes of 1e16 for a regressor that is constant but
for rounding.

In the control, the regressors are exactly constant.
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

DAY_COUNT, KEY_COUNT = 60, 60
FLOW = f"""input prices as p
bar 1d
let y         = last(p.y)
let sector    = last(p.sector)
let sector_pe = {"last(p.pe)" if IS_CONTROL else "last(p.pe * p.earnings) / last(p.earnings)"}
let cash_rate = {"0 * y + 0.0001" if IS_CONTROL else "last(p.cash) / lag(last(p.cash), 1) - 1"}
output slope_by_sector = cs_slope(y, [sector_pe], 1, by = sector)
output beta            = ts_beta(y, cash_rate, 20)
output coefficient     = ts_coefficient(y, [first_release(cash_rate)], 20, 1)
"""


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
    days, sectors = (
        np.arange(DAY_COUNT).repeat(KEY_COUNT),
        np.tile(np.arange(KEY_COUNT) % 4, DAY_COUNT),
    )
    rows = create_rows().assign(
        sector=1.0 * sectors,
        y=generator.normal(size=len(days)),
        pe=generator.uniform(10, 30, (DAY_COUNT, 4))[days, sectors],
        earnings=generator.lognormal(size=len(days)),
        cash=100 * 1.0001**days,
    )
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("prices", rows)
        client.seal_snapshot()
        slopes = client.run_flow(FLOW + "output y_value = y\n", show_progress=False).to_pandas()[
            ["slope_by_sector", "beta", "coefficient"]
        ]
        check_promise(
            not (slopes.abs() > 1e6).any(axis=None),
            f"the greatest slopes are {slopes.abs().max().to_dict()}",
        )


run_reproduction(main)
