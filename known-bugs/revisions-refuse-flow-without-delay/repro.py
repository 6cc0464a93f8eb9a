"""A flow without a delay is refused because its timely records are revised within a bar.

Each close is known at once, and revised after 3 and 6 hours. The control imports one file.
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

OPTIONS = ("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1)
FLOW = "input prices\nbar 1d\noutput close = last(prices.close)\n"


def main() -> None:
    times = pd.date_range("2014-01-02", periods=100, tz="UTC").repeat(30)
    keys = [f"S{index}" for index in np.tile(range(30), 100)]
    rows = pd.DataFrame({"symbol": keys, "event_time": times})
    deliveries = [
        rows.assign(known_time=times + pd.Timedelta(hours=hours), close=100.0 + hours)
        for hours in (0, 3, 6)
    ]
    with Cluster(*OPTIONS) as cluster:
        client = fenceline.connect(cluster.config_file)
        for delivery in [pd.concat(deliveries)] if IS_CONTROL else deliveries:
            client.import_frame("prices", delivery, repeats="revisions")
        client.seal_snapshot()
        try:
            run = client.run_flow(FLOW, show_progress=False)
        except fenceline.InvalidRequestError as error:
            check_promise("delay" not in str(error), f"every record is timely, but: {error}")
            raise
        assert run.to_pandas()["close"].tolist() == [100.0] * len(rows)


run_reproduction(main)
