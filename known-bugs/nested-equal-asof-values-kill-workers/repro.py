"""One computed `asof` is nested in 16 `previous` joins over 4.5 million quotes."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import numpy as np
import pyarrow as pa

import fenceline
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

SECOND = 10**9
ROW_COUNT = 4_500_000
JOINS = "".join(f" - previous(asof(quotes.price * 2, 1m), {index + 2}m)" for index in range(16))
FLOW = f"input trades\ninput quotes\nbar 1d\ndelay 0s\noutput value = mean(trades.price{JOINS})\n"


def main() -> None:
    with Cluster() as cluster:
        client = fenceline.connect(cluster.config_file)

        def import_rows(dataset: str, step: int, delay: int, price: float) -> None:
            indexes = np.arange(0, ROW_COUNT, step)
            times = 1_704_153_600 * SECOND + (indexes + 1) * 5_000_000
            frame = {
                "symbol": pa.repeat("A", len(indexes)),
                "event_time": pa.array(times, pa.timestamp("ns", "UTC")),
                "known_time": pa.array(times + delay, pa.timestamp("ns", "UTC")),
                "record_id": indexes,
                "price": np.full(len(indexes), price),
            }
            client.import_frame(dataset, frame)

        import_rows("trades", 4501, 0, 12.0)
        import_rows("quotes", 1, 0, 10.0)
        if not IS_CONTROL:
            import_rows("quotes", 1000, 7200 * SECOND, 11.0)
        client.seal_snapshot(frontier="2024-01-03")
        result = cluster.try_command("run", cluster.write_file("joins.flow", FLOW), timeout_s=25)
        print(result.returncode, result.stderr[-300:])
        time.sleep(1)
        logs = [
            file.name
            for file in cluster.cluster_directory.glob("logs/worker-*.log")
            if "OutOfMemoryError" in file.read_text()
        ]
        check_promise(not logs, f"OutOfMemoryError in {logs}")


run_reproduction(main)
