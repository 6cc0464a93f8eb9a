"""Each compaction leaves a small segment of late rows, and `dataset compact` never merges those.

The control has no late rows.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import numpy as np
import pyarrow as pa

import fenceline
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

# A compaction merges two imports into a segment that is large enough to stay.
IMPORT_ROW_COUNT = 200_000
COMPACTION_COUNT = 6
START_NANOS = 1_700_000_000 * 10**9


def main() -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        for index in range(2 * COMPACTION_COUNT):
            offsets = index * IMPORT_ROW_COUNT + np.arange(IMPORT_ROW_COUNT)
            known_times = START_NANOS + 10**6 * offsets
            event_times = known_times.copy()
            event_times[0] -= 0 if IS_CONTROL else 3_600 * 10**9
            frame = {
                "symbol": ["A"] * IMPORT_ROW_COUNT,
                "event_time": pa.array(event_times, pa.timestamp("ns", "UTC")),
                "known_time": pa.array(known_times, pa.timestamp("ns", "UTC")),
                "price": np.full(IMPORT_ROW_COUNT, 10.5),
            }
            client.import_frame("trades", frame)
            cluster.run_command("dataset", "compact", "trades")
        segment_count = cluster.send_request("datasets/trades/compact", {})["segment_count"]
        check_promise(
            segment_count <= COMPACTION_COUNT + 1,
            f"{COMPACTION_COUNT} late rows are in {segment_count - COMPACTION_COUNT} segments",
        )


run_reproduction(main)
