"""While the bucket is down, a stream that reads moved history blocks another that reads only the
last second.
"""

import sys
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until
from minio_server import start_minio

FLOW = "flow {name}\ninput trades\nbar 1s\ndelay 500ms\noutput x = {expression}\n"
TIMEOUT_S = 60


def start_stream(cluster: Cluster, name: str, expression: str) -> tuple[int, dict]:
    text = FLOW.format(name=name, expression=expression)
    return cluster.try_request("runs", {"flow": {"text": text}, "mode": "live"})


def main() -> None:
    options = ("--coordinators", 1, "--stores", 1, "--gate-shards", 1)
    with start_minio() as minio, Cluster(*options, *minio.list_cluster_options()) as cluster:
        old_time = (datetime.now(UTC) - timedelta(days=10)).isoformat()
        history = f"symbol,event_time,known_time,price\nA,{old_time},{old_time},1.5\n"
        cluster.send_request("datasets/trades/import", history.encode())
        cluster.send_request("datasets/trades/open", {})
        wait_until(
            lambda: (
                not any(
                    node["metrics"].get("blob_count")
                    for node in cluster.send_request("cluster")["nodes"]
                )
            ),
            90,
            "move of the segment",
        )
        minio.process.kill()

        # In the control, this stream does not reach the moved segment. A refusal of it is correct.
        start_stream(cluster, "history", f"latest(trades.price, {'1d' if IS_CONTROL else '30d'})")
        time.sleep(5)
        status, run = start_stream(cluster, "recent", "sum(trades.price)")
        assert status < 300, run
        deadline = time.monotonic() + TIMEOUT_S
        while not run["published_window_count"] and time.monotonic() < deadline:
            time.sleep(0.5)
            run = cluster.send_request(f"runs/{run['run_id']}")
        check_promise(
            run["published_window_count"],
            f"a stream that reads no moved segment published nothing in {TIMEOUT_S} s: "
            f"{ {name: run[name] for name in ('state', 'wait_reason', 'waiting_for', 'error')} }",
        )


run_reproduction(main)
