"""A stream without a lookback stalls if each second has 10,000 keys that never return.

The control has the same 10,000 keys in every second.
"""

import sys
import time
from pathlib import Path

import numpy as np
import pyarrow as pa

import fenceline

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

KEYS_PER_SECOND, DURATION_S, MAX_LAG_S = 10_000, 200, 45
FLOW = "flow volume\ninput trades\nbar 1s\ndelay 1s\noutput n = count(trades.price)\n"


def main() -> None:
    with Cluster("--coordinators", 1, "--stores", 1, "--gate-shards", 2) as cluster:
        producer = fenceline.connect(cluster.config_file).open_producer(
            "trades", "feed", repeats="records"
        )

        def send_trades(second: int) -> None:
            first_index = 0 if IS_CONTROL else second * KEYS_PER_SECOND
            keys = [f"K{first_index + index}" for index in range(KEYS_PER_SECOND)]
            times = pa.array(np.full(len(keys), time.time_ns()), pa.timestamp("ns", "UTC"))
            producer.append_frame(
                pa.table({"symbol": keys, "event_time": times, "price": np.full(len(keys), 1.5)})
            )

        send_trades(0)
        run_id = cluster.send_request("runs", {"flow": {"text": FLOW}, "mode": "live"})["run_id"]
        start_time = time.monotonic()
        for second in range(1, DURATION_S):
            time.sleep(max(0, start_time + second - time.monotonic()))
            send_trades(second)
            run = cluster.send_request(f"runs/{run_id}")
            status = {
                name: run.get(name)
                for name in ("state", "published_window_count", "wait_reason", "error")
            }
            if second % 10 == 0:
                print(f"{second} s: {status}", flush=True)
            for log in cluster.cluster_directory.glob("logs/worker-*.log"):
                check_promise(
                    "OutOfMemoryError" not in log.read_text(errors="replace"),
                    f"{log.stem} exhausted its heap",
                )
            check_promise(
                run["state"] == "running" and run["published_window_count"] > second - MAX_LAG_S,
                f"after {second} s, the stream has failed or lags by over {MAX_LAG_S} s: {status}",
            )


run_reproduction(main)
