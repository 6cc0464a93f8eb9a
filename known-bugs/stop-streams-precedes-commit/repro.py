"""`--stop-streams` stops streams before the commit of its change, which can still be refused."""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import Cluster, check_promise, run_reproduction

FLOW = "input trades\nbar 1m\noutput price = last(trades.price) + {}\n"
ROWS = "symbol,event_time,price\nA,2025-01-01T00:00:00Z,1.5\n"


def main() -> None:
    with Cluster("--workers", 1) as cluster, ThreadPoolExecutor() as pool:
        cluster.run_command("feed", "send", "trades", "-", "--repeats", "records", input=ROWS)
        snapshot_id = cluster.run_command("snapshot", "seal").strip()
        requests = [{"flow": {"text": FLOW.format(index)}, "mode": "live"} for index in range(40)]
        for request in requests:
            cluster.send_request("runs", request)
        old_id = cluster.send_request("datasets/trades")["dataset_id"]

        arguments = ["dataset", "revert", "trades", "--to", snapshot_id, "--stop-streams"]
        revert = pool.submit(cluster.run_command, *arguments)
        while not revert.done() and not cluster.send_request("runs?state=succeeded")["runs"]:
            pass
        dataset_id = cluster.send_request("datasets/trades")["dataset_id"]
        revert.result()
        check_promise(dataset_id != old_id, "a stream was stopped before the revert had committed")


run_reproduction(main)
