"""A note says that records miss the delay, although only their revisions do.

The control imports the same rows at once.
"""

import sys
from pathlib import Path

import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

FLOW = "input prices\nbar 1d\ndelay 30m\noutput close = last(prices.close)\n"


def main() -> None:
    times = pd.date_range("2024-01-02", periods=100, tz="UTC")
    rows = pd.DataFrame({"symbol": "A", "event_time": times})
    deliveries = [
        rows.assign(known_time=times + pd.Timedelta(hours=hours), close=100.0 + hours)
        for hours in (0, 3)
    ]
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        for delivery in [pd.concat(deliveries)] if IS_CONTROL else deliveries:
            client.import_frame("prices", delivery, repeats="revisions")
        client.seal_snapshot()
        notes = client.run_flow(FLOW, show_progress=False).status.notes
        check_promise(not notes, f"every record is timely, but the notes are {notes}")


run_reproduction(main)
