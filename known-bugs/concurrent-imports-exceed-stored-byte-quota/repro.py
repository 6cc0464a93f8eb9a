"""Concurrent imports together exceed max_stored_bytes. The control imports sequentially."""

import random
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

IMPORT_COUNT = 8
MAX_STORED_BYTES = 250_000
ROWS = "symbol,event_time,record_id,price\n" + "".join(
    f"A,2024-01-02T00:00:00Z,{index},{random.Random(index).random()}\n" for index in range(10_000)
)


def main() -> None:
    with Cluster("--workers", 1) as cluster:
        quota = {"max_stored_bytes": MAX_STORED_BYTES}
        user = {"name": "alice", "roles": ["analyst"], "quota": quota}
        token = cluster.send_request("users", user)["token"]

        def import_dataset(index: int) -> int:
            path = f"datasets/prices_{index}/import?known_delay=0s"
            return cluster.try_request(path, ROWS.encode(), token=token)[0]

        with ThreadPoolExecutor(1 if IS_CONTROL else IMPORT_COUNT) as pool:
            statuses = list(pool.map(import_dataset, range(IMPORT_COUNT)))
        print("HTTP statuses:", statuses)
        assert 200 in statuses, "no import succeeded"
        byte_count = cluster.send_request("usage", token=token)["users"][0]["dataset_bytes"]
        check_promise(
            byte_count <= MAX_STORED_BYTES,
            f"dataset_bytes={byte_count} exceeds max_stored_bytes={MAX_STORED_BYTES}",
        )


run_reproduction(main)
