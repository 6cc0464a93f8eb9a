"""An alias of evicted results, a new run and then a read together exceed max_stored_bytes.

In the control, the read precedes the new run, which is then refused.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

OPTIONS = ("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1)
MAX_STORED_BYTES = 120_000
FLOW = "flow signal{0}\ninput prices\nbar 1d\noutput x = log(last(prices.price) + {0})\n"


def create_prices() -> bytes:
    """One result has about 80 kB."""
    rows = [
        f"K{key},2024-01-0{day}T12:00Z,2024-01-0{day}T12:00Z,{day + key / 7}\n"
        for day in range(1, 6)
        for key in range(2000)
    ]
    return "".join(["symbol,event_time,known_time,price\n", *rows]).encode()


def main() -> None:
    with Cluster(*OPTIONS) as cluster:
        user = {
            "name": "bob",
            "roles": ["analyst"],
            "quota": {"max_stored_bytes": MAX_STORED_BYTES},
        }
        token = cluster.send_request("users", user)["token"]
        cluster.send_request("datasets/prices/import?file_name=prices.csv", create_prices())
        cluster.send_request("snapshots", {})

        def get_result_bytes() -> int:
            return cluster.send_request("usage", token=token)["users"][0]["result_bytes"]

        request = {"flow": {"text": FLOW.format(1)}, "retain": "PT1S", "wait_millis": 30000}
        result_path = f"results/{cluster.send_request('runs', request, token=token)['run_id']}"
        wait_until(lambda: get_result_bytes() == 0, 60, "the eviction")
        config = json.loads(cluster.config_file.read_text()) | {"token": token}
        config_file = cluster.write_file("bob.json", json.dumps(config))
        cluster.run_command("flow", "alias", "signal1@1", "production", "--config", config_file)

        if IS_CONTROL:
            cluster.try_request(result_path + "?format=csv", token=token)
        request = {"flow": {"text": FLOW.format(2)}, "wait_millis": 30000}
        cluster.try_request("runs", request, token=token)
        cluster.try_request(result_path + "?format=csv", token=token)

        byte_count = get_result_bytes()
        check_promise(
            byte_count <= MAX_STORED_BYTES,
            f"bob keeps result_bytes={byte_count} with max_stored_bytes={MAX_STORED_BYTES}",
        )


run_reproduction(main)
