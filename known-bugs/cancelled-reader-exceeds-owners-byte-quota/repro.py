"""Carol cancels her waiting flows over Bob's evicted results. A read then keeps them on his quota.

The worker is paused so that the runs wait, as they would in a queue. In the control, Carol cancels
nothing.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

OPTIONS = ("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1)
MAX_STORED_BYTES = 120_000
FLOW = "flow signal{0}\ninput prices\nbar 1d\noutput x = log(last(prices.price) + {0})\n"
READER = (
    'flow reader{0}\ninput "bob:signal{0}@1" as signal\n'
    "bar 1d\noutput y = cs_mean(last(signal.x))\n"
)


def create_prices() -> bytes:
    """One result has about 70 kB."""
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

        requests = [
            {"flow": {"text": FLOW.format(index)}, "wait_millis": 30000} for index in range(3)
        ]
        run_ids = []
        for request in requests:
            run_ids.append(
                cluster.send_request("runs", request | {"retain": "PT3S"}, token=token)["run_id"]
            )
            wait_until(lambda: get_result_bytes() == 0, 60, "the eviction")

        reader = {
            "name": "carol",
            "roles": ["analyst"],
            "quota": {"max_stored_bytes": 10 * MAX_STORED_BYTES},
        }
        reader_token = cluster.send_request("users", reader)["token"]
        worker_ids = [file.stem for file in cluster.cluster_directory.glob("run/worker*.pid")]
        cluster.signal_nodes(signal.SIGSTOP, *worker_ids)
        reader_ids = [
            cluster.send_request(
                "runs", {"flow": {"text": READER.format(index)}}, token=reader_token
            )["run_id"]
            for index in range(3)
        ]
        time.sleep(3)

        def list_running_ids() -> list[str]:
            runs = cluster.send_request("runs")["runs"]
            return [
                run["run_id"]
                for run in runs
                if run["owner"] == "carol" and run["state"] == "running"
            ]

        if not IS_CONTROL:
            for run_id in reader_ids:
                cluster.send_request(f"runs/{run_id}/cancel", {}, token=reader_token)
            time.sleep(3)
            print("still running:", list_running_ids())
            for run_id in list_running_ids():
                cluster.send_request(f"runs/{run_id}/cancel", {}, token=reader_token)
        cluster.signal_nodes(signal.SIGCONT, *worker_ids)
        wait_until(lambda: not list_running_ids(), 90, "the end of carol's runs")
        for run_id in run_ids:
            cluster.send_request(f"results/{run_id}?format=csv", token=token)

        time.sleep(15)  # Rows that no run keeps expire again meanwhile.
        byte_count = get_result_bytes()
        check_promise(
            byte_count <= MAX_STORED_BYTES,
            f"bob keeps result_bytes={byte_count} with max_stored_bytes={MAX_STORED_BYTES}",
        )


run_reproduction(main)
