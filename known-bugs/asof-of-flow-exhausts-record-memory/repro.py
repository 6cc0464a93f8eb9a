"""A stream keeps all of an input flow's windows within the `max_age` of `asof`, and then fails.

The control has a short `max_age`, which gives the same values.
"""

import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import fenceline
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

KEY_COUNT = 8000
MINUTE_COUNT = 30
MAX_AGE = "5s" if IS_CONTROL else "1d"
FEATURES = "flow features\ninput trades\nbar 1s\ndelay 0s\n" + "".join(
    f"output {name} = latest(trades.price, 1d)\n" for name in "abcd"
)
SCORE = f"""flow score
input trades
input "features@1" as f
bar 1m
delay 0s
output total = cs_sum(sum(trades.price * asof(f.a + f.b + f.c + f.d, {MAX_AGE})))
"""


def main() -> None:
    with Cluster("--worker-heap", 300, "--stores", 1, "--coordinators", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        # A start in the past has the effect of a stream that has run for MINUTE_COUNT minutes.
        start = datetime.now(UTC) - timedelta(minutes=MINUTE_COUNT)
        times = [start - timedelta(minutes=1)] * KEY_COUNT
        keys = [f"K{index}" for index in range(KEY_COUNT)]
        client.import_frame(
            "trades",
            {"symbol": keys, "event_time": times, "known_time": times, "price": [1.0] * KEY_COUNT},
        )
        client.open_dataset("trades")
        client.start_live(FEATURES, start=start)
        run = client.start_live(SCORE, start=start)

        def has_outcome() -> bool:
            run.refresh_status()
            return (
                run.status.state != "running" or run.status.published_window_count >= MINUTE_COUNT
            )

        wait_until(has_outcome, 160, "the reader's catch-up")
        check_promise(
            run.status.state == "running",
            f"failed after {run.status.published_window_count} windows: {run.status.error}",
        )


run_reproduction(main)
