"""A scan holds all segments within `max_age`, and fails if they fit neither disk cache nor memory.

The control has a short `max_age`, which gives the same values.
"""

import shutil
import sys
from pathlib import Path

import numpy
import pyarrow

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import fenceline
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

MINUTE_COUNT = 40
ROW_COUNT = 500_000
FLOW = f"""input ticks
bar 1m
output x = latest(ticks.price * ticks.size, {"1s" if IS_CONTROL else "1h"})
"""


def main() -> None:
    with Cluster(
        "--workers", 1, "--worker-heap", 500, "--slots", 1, "--stores", 1, "--coordinators", 1
    ) as cluster:
        # A file at the cache's path has the effect of a disk without room.
        cache_path = cluster.cluster_directory / "nodes" / "worker-1" / "cache"
        shutil.rmtree(cache_path)
        cache_path.touch()
        client = fenceline.connect(cluster.config_file)
        keys = pyarrow.array([f"K{index % 100}" for index in range(ROW_COUNT)])
        for minute in range(MINUTE_COUNT):
            start = numpy.datetime64(f"2024-01-01T10:{minute:02}", "us")
            times = pyarrow.array(
                start + numpy.arange(1, ROW_COUNT + 1) * 120, pyarrow.timestamp("us", "UTC")
            )
            prices, sizes = numpy.random.default_rng(minute).uniform(1, 1000, (2, ROW_COUNT))
            columns = {"event_time": times, "known_time": times, "price": prices, "size": sizes}
            client.import_frame("ticks", pyarrow.table({"symbol": keys, **columns}))
        cluster.run_command("snapshot", "seal")
        result = cluster.try_command(
            "run",
            cluster.write_file("notional.flow", FLOW),
            "--to",
            f"2024-01-01T10:{MINUTE_COUNT}Z",
            timeout_s=100,
        )
        check_promise("no room to cache" not in result.stderr, result.stderr[-300:])
        result.check_returncode()


run_reproduction(main)
