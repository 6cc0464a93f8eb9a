"""Results of concurrent runs together exceed max_stored_bytes. The control runs sequentially."""

import random
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

RUN_COUNT = 8
MAX_STORED_BYTES = 200_000
PRICES = "symbol,event_time,price\n" + "".join(
    f"K{index // 25},2024-01-{index % 25 + 1:02}T00:00:00Z,{random.Random(index).random()}\n"
    for index in range(10_000)
)


def main() -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster:
        cluster.send_request("datasets/prices/import?known_delay=0s", PRICES.encode())
        cluster.run_command("snapshot", "seal")
        quota = {"max_stored_bytes": MAX_STORED_BYTES}
        user = {"name": "alice", "roles": ["analyst"], "quota": quota}
        token = cluster.send_request("users", user)["token"]

        def submit_run(index: int) -> int:
            output = f"output score = last(prices.price) * {index}.7"
            flow = {"text": f"flow signal_{index}\ninput prices\nbar 1d\n{output}\n"}
            body = {"flow": flow, "wait_millis": 30_000}
            return cluster.try_request("runs", body, token=token)[0]

        with ThreadPoolExecutor(1 if IS_CONTROL else RUN_COUNT) as pool:
            print("HTTP statuses:", list(pool.map(submit_run, range(RUN_COUNT))))
        byte_count = cluster.send_request("usage", token=token)["users"][0]["result_bytes"]
        assert byte_count > 0, "no run published a result"
        check_promise(
            byte_count <= MAX_STORED_BYTES,
            f"result_bytes={byte_count} exceeds max_stored_bytes={MAX_STORED_BYTES}",
        )


run_reproduction(main)
