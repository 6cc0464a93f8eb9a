"""Eight concurrent runs join 350,000 trades with a rate that is corrected on 7 later days.

The control has no corrections.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import numpy as np
import pyarrow as pa

import fenceline
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

ROW_COUNT = 350_000
FLOW = """input trades
input rates
bar 1d
delay 0s
output value = lag(sum((trades.price + {fee}) * asof(rates.rate, 1d)), 8)
"""


def main() -> None:
    with Cluster() as cluster:
        client = fenceline.connect(cluster.config_file)
        nanos = 1_704_153_600 * 10**9 + (np.arange(ROW_COUNT) + 1) * 5_000_000
        times = pa.array(nanos, pa.timestamp("ns", "UTC"))
        trades = {
            "symbol": pa.repeat("A", ROW_COUNT),
            "event_time": times,
            "known_time": times,
            "price": np.full(ROW_COUNT, 12.0),
        }
        client.import_frame("trades", trades)
        rates = "symbol,event_time,known_time,record_id,rate\n" + "".join(
            f"A,2024-01-02T00:00:00Z,2024-01-0{day}T12:00:00Z,1,{day}\n"
            for day in range(2, 3 if IS_CONTROL else 10)
        )
        cluster.send_request("datasets/rates/import", rates.encode())
        client.seal_snapshot(frontier="2024-01-11")
        files = [cluster.write_file(f"{fee}.flow", FLOW.format(fee=fee)) for fee in range(8)]
        with ThreadPoolExecutor(len(files)) as pool:
            results = pool.map(lambda file: cluster.try_command("run", file, timeout_s=25), files)
            print([result.returncode for result in results])
        time.sleep(1)
        logs = [
            file.name
            for file in cluster.cluster_directory.glob("logs/worker-*.log")
            if "OutOfMemoryError" in file.read_text()
        ]
        check_promise(not logs, f"OutOfMemoryError in {logs}")


run_reproduction(main)
