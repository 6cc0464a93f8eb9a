"""Differences, sums and deviations of int64 nanosecond times are published as 0, although `received
- sent` is refused.

The control counts the same times from the start of the day, so that they are below 2^53.
"""

import sys
from pathlib import Path

import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

BASE_NANOS = (52_200 if IS_CONTROL else 1_704_205_800) * 10**9
SENT = [BASE_NANOS + offset for offset in (1, 31, 61, 91)]
EXPECTED_VALUES = {
    "mean(-t.sent + t.received)": 40,
    "mean(t.received) - mean(t.sent)": 40,
    "sum(t.received) - sum(t.sent)": 160,
    "std(t.sent)": 1500**0.5,
}


def main() -> None:
    times = pd.date_range("2024-01-02 14:30:01", periods=len(SENT), freq="s", tz="UTC")
    orders = pd.DataFrame(
        {"symbol": "A", "event_time": times, "sent": SENT, "received": [time + 40 for time in SENT]}
    )
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.import_frame("orders", orders, known_delay="0s")
        client.seal_snapshot(frontier="2024-01-03")
        errors = []
        for expression, expected_value in EXPECTED_VALUES.items():
            try:
                run = client.run_flow(
                    f"input orders as t\nbar 1d\noutput x = {expression}", show_progress=False
                )
            except fenceline.FencelineError as error:
                if IS_CONTROL or "LIMIT_EXCEEDED" not in str(error):
                    raise
                continue
            (value,) = run.to_pandas()["x"]
            if abs(value - expected_value) > 1e-3 and not run.status.notes:
                errors.append(f"{expression} is {value} instead of {expected_value:.4g}")
        check_promise(not errors, "; ".join(errors))


run_reproduction(main)
