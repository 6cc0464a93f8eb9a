"""A run that was submitted before its user got a byte quota commits beyond that quota."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

MAX_BYTE_COUNT = 100
ROWS = "symbol,event_time,known_time,price\n" + "".join(
    f"K{index},2024-01-0{day}T12:00:00Z,2024-01-0{day}T12:00:00Z,{index / 7}\n"
    for day in range(1, 10)
    for index in range(100)
)


def main() -> None:
    with Cluster("--coordinators", 1, "--stores", 1, "--gate-shards", 1, "--workers", 1) as cluster:
        cluster.run_command("import", "t", cluster.write_file("t.csv", ROWS))
        cluster.run_command("snapshot", "seal")
        quota = {"max_stored_bytes": 10**9} if IS_CONTROL else {}
        user = cluster.send_request("users", {"name": "bob", "roles": ["analyst"], "quota": quota})

        # Without a worker, the run commits only after the quota has changed.
        cluster.kill_nodes("worker-1")
        request = {"flow": {"text": "input t\nbar 1d\noutput y = last(t.price)"}}
        run = cluster.send_request("runs", request, token=user["token"])
        cluster.send_request("users/bob", {"quota": {"max_stored_bytes": MAX_BYTE_COUNT}})
        cluster.start_nodes()
        while run["state"] == "running":
            run = cluster.send_request(f"runs/{run['run_id']}?wait_millis=5000")
        check_promise(
            run["state"] == "failed",
            f"the run has published 800 values under max_stored_bytes={MAX_BYTE_COUNT}",
        )


run_reproduction(main)
