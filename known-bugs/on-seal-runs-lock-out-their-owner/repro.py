"""A dataset is sealed repeatedly while the workers are paused. Its on-seal run belongs to a user
with a run quota.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

MAX_ACTIVE_RUNS = 5
SEAL_COUNT = 10
FLOW = "flow {name}\ninput prices\nbar 1d\ndelay 0s\noutput x = {operator}(prices.price)\n"


def seal_day(cluster: Cluster, day: int) -> None:
    time_text = f"2024-01-{day:02}T00:00:00Z"
    body = f"symbol,event_time,known_time,price\nA,{time_text},{time_text},{day}.5\n"
    cluster.send_request("datasets/prices/import", body.encode())
    cluster.send_request("snapshots", {"datasets": ["prices"]})


def main() -> None:
    with Cluster("--coordinators", 1, "--stores", 1, "--gate-shards", 1) as cluster:
        user = {
            "name": "alice",
            "roles": ["analyst"],
            "quota": {"max_active_runs": MAX_ACTIVE_RUNS},
        }
        token = cluster.send_request("users", user)["token"]
        seal_day(cluster, 1)
        submission = {"flow": {"text": FLOW.format(name="close", operator="last")}, "on_seal": True}
        run_id = cluster.send_request("runs", submission, token=token)["run_id"]
        wait_until(
            lambda: cluster.send_request(f"runs/{run_id}")["published_window_count"],
            90,
            "first window",
        )

        cluster.signal_nodes(signal.SIGSTOP, "worker-1", "worker-2")
        for day in range(2, 3 if IS_CONTROL else 2 + SEAL_COUNT):
            seal_day(cluster, day)
            time.sleep(2.5)
        runs = cluster.send_request("runs?owner=alice&state=running")["runs"]
        submission = {"flow": {"text": FLOW.format(name="high", operator="max")}}
        status, response = cluster.try_request("runs", submission, token=token)
        print(f"{len(runs)} running runs; her second submission: HTTP {status}")
        check_promise(
            status < 300,
            f"alice has submitted 1 run, has {len(runs)} running with "
            f"max_active_runs={MAX_ACTIVE_RUNS}, "
            f"and gets HTTP {status}: {response.get('message')}",
        )


run_reproduction(main)
