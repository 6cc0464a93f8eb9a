"""A starting coordinator replays the seals since its last Raft snapshot, slowly if they are wide.

The control seals one narrow dataset as often.
SEAL_COUNT and COORDINATOR_COUNT scale the trial.
"""

import os
import sys
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

DATASET_COUNT, COLUMN_COUNT = 100, 1000
SEAL_COUNT, COORDINATOR_COUNT = (
    int(os.environ.get("SEAL_COUNT", 600)),
    int(os.environ.get("COORDINATOR_COUNT", 1)),
)
FIRST_TIME = datetime(2024, 1, 1, tzinfo=UTC)


def create_csv(column_count: int) -> bytes:
    header = ",".join(f"factor_{index}" for index in range(column_count))
    row = f"A,{FIRST_TIME.isoformat()},{FIRST_TIME.isoformat()}{',1.5' * column_count}"
    return f"symbol,event_time,known_time,{header}\n{row}\n".encode()


def measure_start_seconds(cluster: Cluster) -> float:
    cluster.run_command("cluster", "down", "--dir", cluster.cluster_directory)
    start_time = time.monotonic()
    result = cluster.try_command("cluster", "up", "--dir", cluster.cluster_directory, timeout_s=330)
    check_promise(not result.returncode, f"`cluster up` failed: {result.stderr[-400:]}")
    return time.monotonic() - start_time


def main() -> None:
    with Cluster(
        "--coordinators", COORDINATOR_COUNT, "--stores", 1, "--workers", 1, "--gate-shards", 1
    ) as cluster:
        cluster.send_request("datasets/narrow/import", create_csv(1))
        for index in range(DATASET_COUNT):
            cluster.send_request(f"datasets/factors{index}/import", create_csv(COLUMN_COUNT))
        old_seconds = measure_start_seconds(cluster)
        start_time = time.monotonic()
        for index in range(SEAL_COUNT):
            frontier = (FIRST_TIME + timedelta(minutes=index + 1)).isoformat()
            cluster.send_request(
                "snapshots", {"frontier": frontier, "datasets": ["narrow"] if IS_CONTROL else []}
            )
        print(f"{SEAL_COUNT} seals took {time.monotonic() - start_time:.0f} s", flush=True)
        seconds = [round(measure_start_seconds(cluster), 1) for _ in range(2)]
        summary = f"`cluster up` took {old_seconds:.1f} s before the seals, and {seconds} s after"
        print(summary)
        check_promise(min(seconds) < 2 * old_seconds + 10, summary)


run_reproduction(main)
