"""Running a risk model with an optimizer again, with another risk_aversion, costs many times the
CPU of an unshared run.
"""

import os
import sys
import time
from pathlib import Path

import numpy as np
import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

DAY_COUNT, KEY_COUNT, FACTOR_COUNT, MAX_CPU_RATIO = 400, 1_000, 15, 4
FACTORS = [f"x{index}" for index in range(FACTOR_COUNT)]
DEFINITIONS = "\n".join(
    f"let {name} = cs_zscore(close / lag(close, {3 + 4 * index}))"
    for index, name in enumerate(FACTORS)
)
FLOW = f"""flow portfolio
input prices
bar 1d
start 2020-01-01
param risk_aversion = 20
let close    = last(prices.close)
let industry = last(prices.industry)
let ret      = close / lag(close, 1) - 1
{DEFINITIONS}
let regressors = [{", ".join(f"lag(first_release({name}), 1)" for name in FACTORS)}]
let factor_returns = cs_slopes(ret, regressors, fixed_effects = industry)
let covariance = ts_cov_matrix(factor_returns, 60, min_count = 20)
let specific   = ts_var(cs_residual(ret, regressors, fixed_effects = industry), 60, min_count = 20)
state weight = cs_optimize(0.05 * sqrt(specific) * x0, [{", ".join(FACTORS)}], covariance, specific,
                           risk_aversion = risk_aversion, lower = -0.01, upper = 0.01, budget = 0,
                           previous = prior(weight), cost = 0.0005)
output profit = cs_sum(lag(weight, 2) * ret)
"""


def create_prices() -> pd.DataFrame:
    """Daily closes, of which 2% are revised within 8 days."""
    generator = np.random.default_rng(1)
    times = pd.date_range("2020-01-02", periods=DAY_COUNT, tz="UTC").repeat(KEY_COUNT)
    prices = pd.DataFrame(
        {
            "symbol": [f"S{index:04}" for index in range(KEY_COUNT)] * DAY_COUNT,
            "event_time": times,
            "known_time": times,
            "close": 50
            * np.exp(generator.normal(0, 0.02, (DAY_COUNT, KEY_COUNT)).cumsum(axis=0)).ravel(),
            "industry": [f"I{index % 40}" for index in range(KEY_COUNT)] * DAY_COUNT,
        }
    )
    revisions = prices.sample(frac=0.02, random_state=1)
    revisions["known_time"] += pd.to_timedelta(generator.integers(1, 192, len(revisions)), unit="h")
    revisions["close"] *= 1.001
    return pd.concat([prices, revisions])


def read_worker_cpu_seconds(cluster: Cluster) -> float:
    tick_count = 0
    for node_id in ("worker-1", "worker-2"):
        fields = (
            Path(f"/proc/{cluster.get_process_id(node_id)}/stat")
            .read_text()
            .rsplit(")", 1)[1]
            .split()
        )
        tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


def main() -> None:
    with Cluster() as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("prices", create_prices(), repeats="revisions")
        client.seal_snapshot()

        def measure_run(risk_aversion: int, recompute: bool) -> tuple[float, int]:
            """Returns the workers' CPU seconds, up to a timeout of 60 s, and the number of shared
            columns.
            """
            start_seconds, deadline = read_worker_cpu_seconds(cluster), time.monotonic() + 60
            run = client.run_flow(
                FLOW, params={"risk_aversion": risk_aversion}, recompute=recompute, wait=False
            )
            while run.refresh_status(500).state == "running" and time.monotonic() < deadline:
                pass
            if run.status.error:
                raise RuntimeError(run.status.error)
            return read_worker_cpu_seconds(cluster) - start_seconds, len(run.status.shared_columns)

        # A run with recompute=True shares no column. The first runs also warm up the JIT compiler.
        unshared_seconds = [
            round(measure_run(risk_aversion, True)[0], 1) for risk_aversion in range(20, 24)
        ]
        measurements = [measure_run(risk_aversion, IS_CONTROL) for risk_aversion in (30, 31)]
        print(
            f"unshared runs: {unshared_seconds}; later runs, with their shared columns: "
            f"{measurements}"
        )
        baseline_seconds = max(min(*unshared_seconds, measurements[0][0]), 1)
        seconds, column_count = measurements[-1]
        check_promise(
            column_count == 0 or seconds <= MAX_CPU_RATIO * baseline_seconds,
            f"the run with {column_count} shared columns used {seconds:.1f} CPU seconds, which is "
            f"{seconds / baseline_seconds:.1f} times the {baseline_seconds:.1f} of the same flow "
            "without sharing",
        )


run_reproduction(main)
