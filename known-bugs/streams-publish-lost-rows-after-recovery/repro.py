"""After a forced recovery, streams publish windows beyond the frontier, from feed rows that the
recovery has dropped.

The control restarts the workers before the recovery, which empties their memory.
"""

import csv
import io
import signal
import sys
import threading
import time
from datetime import UTC, datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

PRODUCER_PATH = "datasets/ticks/producers/feed"
FLOW = (
    "flow feature\ninput ticks\nbar 1s\ndelay 0s\nparam scale = 1\noutput price = "
    "latest(ticks.price, 1h)\noutput other = scale * sum(ticks.price)\n"
)
LOST_DURATION_S = 10


def send_prices(cluster: Cluster, fence_token: int, stop_event: threading.Event) -> None:
    """Sends ascending prices, so that a price identifies its row."""
    for sequence in range(10_000):
        body = f"symbol,event_time,price\nA,{datetime.now(UTC):%Y-%m-%dT%H:%M:%S.%fZ},{sequence}\n"
        cluster.try_request(
            f"{PRODUCER_PATH}/batches?fence_token={fence_token}&sequence={sequence}", body.encode()
        )
        if stop_event.wait(0.1):
            return


def list_prices(content: bytes) -> list[float]:
    return [
        float(row["price"]) for row in csv.DictReader(io.StringIO(content.decode())) if row["price"]
    ]


def main() -> None:
    with Cluster("--gate-shards", 1) as cluster:
        fence_token = cluster.send_request(
            f"{PRODUCER_PATH}/open", {"session_id": "session", "repeats": "records"}
        )["fence_token"]
        stop_event = threading.Event()
        threading.Thread(
            target=send_prices, args=(cluster, fence_token, stop_event), daemon=True
        ).start()
        wait_until(lambda: cluster.send_request("datasets/ticks")["row_count"], 60, "the first row")
        requests = [
            {"flow": {"text": FLOW}, "mode": "live", "params": {"scale": scale}}
            for scale in range(1, 5)
        ]
        run_ids = [cluster.send_request("runs", request)["run_id"] for request in requests]

        def list_runs() -> list[dict]:
            return [cluster.send_request(f"runs/{run_id}") for run_id in run_ids]

        wait_until(
            lambda: all(run["published_window_count"] >= 8 for run in list_runs()),
            90,
            "8 windows of each stream",
        )
        cluster.signal_nodes(signal.SIGSTOP, "coordinator-3")
        time.sleep(LOST_DURATION_S)
        stop_event.set()
        time.sleep(0.5)
        cluster.kill_nodes(
            "coordinator-1", "coordinator-2", *(("worker-1", "worker-2") if IS_CONTROL else ())
        )
        cluster.signal_nodes(signal.SIGCONT, "coordinator-3")
        cluster.run_command(
            "cluster", "recover", "--dir", cluster.cluster_directory, "--accept-data-loss"
        )
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline and any(run["state"] == "running" for run in list_runs()):
            time.sleep(0.5)

        cluster.send_request("snapshots", {})
        last_stored_price = max(
            list_prices(cluster.send_request("datasets/ticks/export?format=csv"))
        )
        lost_prices = {
            run_id: [
                price
                for price in list_prices(cluster.send_request(f"results/{run_id}?format=csv"))
                if price > last_stored_price
            ]
            for run_id in run_ids
        }
        run_id = max(run_ids, key=lambda each: len(lost_prices[each]))
        # The surviving gate can be ahead of the surviving catalog by a window or two.
        check_promise(
            len(lost_prices[run_id]) <= 3,
            f"the dataset's last price is {last_stored_price}, but a stream has published "
            f"{lost_prices[run_id]}; "
            f"verify gives {cluster.try_request(f'runs/{run_id}/verify', {})}",
        )


run_reproduction(main)
