"""Runs without --retain keep windows that a read has restored, beyond max_stored_bytes.

In the control, the results are not read first.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

MAX_STORED_BYTES = 600_000


def create_prices(day_count: int, key_count: int) -> bytes:
    lines = ["symbol,event_time,known_time,price"]
    for day in range(day_count):
        time_text = time.strftime("%Y-%m-%dT12:00:00Z", time.gmtime(1704067200 + 86400 * day))
        lines += [
            f"K{key},{time_text},{time_text},{100 + day + key / 4}" for key in range(key_count)
        ]
    return "\n".join(lines).encode() + b"\n"


def main() -> None:
    with Cluster() as cluster:
        request = {
            "name": "bob",
            "roles": ["analyst"],
            "quota": {"max_stored_bytes": MAX_STORED_BYTES},
        }
        bob = cluster.send_request("users", request)["token"]
        cluster.send_request("datasets/prices/import?file_name=prices.csv", create_prices(300, 200))
        cluster.send_request("snapshots", {})

        def get_result_bytes() -> int:
            return cluster.send_request("usage", token=bob)["users"][0]["result_bytes"]

        run_ids, texts = [], []
        for offset in range(3):  # One result has about 440 kB, so the quota holds one.
            text = (
                f"flow signal{offset}\ninput prices\nbar 1d\noutput x = "
                f"log(last(prices.price) + {offset})\n"
            )
            run = cluster.send_request(
                "runs", {"flow": {"text": text}, "retain": "PT15S", "wait_millis": 30000}, token=bob
            )
            assert run["state"] == "succeeded", run
            texts.append(text)
            run_ids.append(run["run_id"])
            wait_until(lambda: get_result_bytes() == 0, 60, "the eviction")

        for run_id in [] if IS_CONTROL else run_ids:
            cluster.try_request(f"results/{run_id}?format=csv", token=bob)
        statuses = [
            cluster.try_request("runs", {"flow": {"text": text}, "wait_millis": 30000}, token=bob)[
                0
            ]
            for text in texts
        ]
        time.sleep(35)  # Rows that no run keeps expire again meanwhile.
        check_promise(
            get_result_bytes() <= MAX_STORED_BYTES,
            f"the runs gave HTTP {statuses}, and bob keeps "
            f"result_bytes={get_result_bytes()} for ever, "
            f"with max_stored_bytes={MAX_STORED_BYTES}",
        )


run_reproduction(main)
