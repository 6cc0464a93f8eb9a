"""A replay whose state fits the pool ends the worker while it folds its lookback.

The control is a batch run.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

FLOW = """input quotes
bar 1s
output x = ts_sum(first_release(cs_sum(latest(quotes.price, 1d))), 20000)
"""
ROWS = "symbol,event_time,price\n" + "".join(f"K{key},2024-01-01T00:00Z,1\n" for key in range(4000))


def main() -> None:
    with Cluster(
        "--workers", 1, "--worker-heap", 400, "--stores", 1, "--coordinators", 1
    ) as cluster:
        cluster.send_request("datasets/quotes/import?known_delay=0s", ROWS.encode())
        cluster.run_command("snapshot", "seal", "--frontier", "2024-01-02")
        request = {
            "flow": {"text": FLOW},
            "mode": "batch" if IS_CONTROL else "replay",
            "from": "2024-01-01T12:00:00Z",
            "to": "2024-01-01T12:00:10Z",
        }
        path = "runs/" + cluster.send_request("runs", request)["run_id"]
        wait_until(
            lambda: (
                cluster.send_request(path)["state"] != "running"
                or not cluster.get_process_id("worker-1")
            ),
            120,
            "the end of the run",
        )
        log = (cluster.cluster_directory / "logs" / "worker-1.log").read_text()
        check_promise("OutOfMemoryError" not in log, "the worker ended with OutOfMemoryError")
        print("The run has error:", cluster.send_request(path).get("error"))


run_reproduction(main)
