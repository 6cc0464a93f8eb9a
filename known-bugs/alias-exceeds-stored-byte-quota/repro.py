"""An alias of an evicted version and a read keep its rows beyond max_stored_bytes.

In the control, the results are read without aliases.
"""

import json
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

        run_ids = []
        for offset in range(4):  # One result has about 440 kB, so the quota holds one.
            text = (
                f"flow signal{offset}\ninput prices\nbar 1d\noutput x = "
                f"log(last(prices.price) + {offset})\n"
            )
            run = cluster.send_request(
                "runs", {"flow": {"text": text}, "retain": "PT1S", "wait_millis": 30000}, token=bob
            )
            assert run["state"] == "succeeded", run
            run_ids.append(run["run_id"])
            wait_until(lambda: get_result_bytes() == 0, 60, "the eviction")

        statuses = []
        for offset, run_id in enumerate(run_ids):
            if not IS_CONTROL:
                config = json.loads(cluster.config_file.read_text()) | {"token": bob}
                config_file = cluster.write_file("bob.json", json.dumps(config))
                result = cluster.try_command(
                    "flow", "alias", f"signal{offset}@1", "production", "--config", config_file
                )
                statuses.append(result.returncode)
            cluster.try_request(f"results/{run_id}?format=csv", token=bob)
        time.sleep(30)  # Rows that no alias keeps expire again meanwhile.
        check_promise(
            get_result_bytes() <= MAX_STORED_BYTES,
            f"`flow alias` exited with {statuses}, and bob keeps "
            f"result_bytes={get_result_bytes()} for ever, "
            f"with max_stored_bytes={MAX_STORED_BYTES}",
        )


run_reproduction(main)
