"""`at_key` of a key that a fed dataset lacks publishes only nulls, without the note that an
imported dataset gets.

The control imports the same rows.
"""

import sys
import time
import warnings
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pandas as pd

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

FLOW = (
    "input prices\nbar 1s\ndelay 0s\noutput close = latest(prices.close, 1d)\noutput relative = "
    'close / at_key(close, "SPY")\n'
)


def main() -> None:
    warnings.simplefilter("ignore")
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        start_time = datetime.now(UTC)
        prices = pd.DataFrame(
            {"symbol": ["AAPL.O", "SPY.P"], "event_time": start_time, "close": [180.5, 470.5]}
        )
        if IS_CONTROL:
            client.import_frame("prices", prices, known_delay="0s")
            client.seal_snapshot("prices", frontier=start_time + timedelta(seconds=3))
        else:
            with client.open_producer("prices", "vendor", repeats="records") as producer:
                producer.append_frame(prices)
            time.sleep(3)
            client.seal_snapshot("prices")
        run = client.run_flow(FLOW, show_progress=False)
        rows = run.to_pandas()
        assert len(rows) and not rows["relative"].count(), rows
        check_promise(
            any("SPY" in note for note in run.status.notes),
            f"all {len(rows)} lookups are null, and the notes are {run.status.notes}",
        )


run_reproduction(main)
