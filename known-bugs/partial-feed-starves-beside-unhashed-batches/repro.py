"""A feed that omits a column starves beside repeats=records producers of other keys that send late
rows. The control sends the column, empty.
"""

import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

PRODUCER_COUNT = 56
ROW_COUNT = 30_000
HEADER = "symbol,event_time,price,venue\n"
OPTIONS = quote('{"time_unit": "ms"}')


def send_batches(cluster: Cluster, index: int, stop_event: threading.Event) -> None:
    """Sends batches of 50 rows at random intervals. The first row of each is 10 minutes late."""
    path = f"datasets/ticks/producers/p{index}/"
    state = cluster.send_request(path + "open", {"session_id": f"s{index}", "repeats": "records"})
    sequence = state["next_sequence"]
    while not stop_event.is_set():
        now_millis = time.time_ns() // 10**6
        rows = "".join(
            f"P{index}S{row},{now_millis - (0 if row else 600_000)},1.5,X\n" for row in range(50)
        )
        query = f"fence_token={state['fence_token']}&sequence={sequence}&options={OPTIONS}"
        cluster.send_request(f"{path}batches?{query}", (HEADER + rows).encode())
        sequence += 1
        stop_event.wait(random.uniform(0, 0.05))


def create_partial_rows() -> str:
    header, suffix = (",venue", ",") if IS_CONTROL else ("", "")
    now_millis = time.time_ns() // 10**6
    return f"symbol,event_time,record_id,price{header}\n" + "".join(
        f"OTHER{row % 50},{now_millis - row},{row},1.5{suffix}\n" for row in range(ROW_COUNT)
    )


def main() -> None:
    with (
        Cluster("--workers", 1, "--gate-shards", 1) as cluster,
        ThreadPoolExecutor(PRODUCER_COUNT) as pool,
    ):
        first_row = HEADER + "Z,2024-01-02T10:00Z,1.5,X\n"
        cluster.run_command("feed", "send", "ticks", "-", "--repeats", "records", input=first_row)
        stop_event = threading.Event()
        futures = [
            pool.submit(send_batches, cluster, index, stop_event) for index in range(PRODUCER_COUNT)
        ]
        try:
            wait_until(
                lambda: cluster.send_request("datasets/ticks")["row_count"] > 200_000,
                60,
                "row_count above 200,000",
            )
            file = cluster.write_file("partial.csv", create_partial_rows())
            options = ["--time-unit", "ms", "--rate", 10_000]
            start_time = time.monotonic()
            result = cluster.try_command("feed", "send", "ticks", file, *options, timeout_s=60)
            print(f"exit code {result.returncode} after {time.monotonic() - start_time:.1f} s")
        finally:
            stop_event.set()
            for future in futures:
                future.result()
        check_promise(result.returncode == 0, f"feed send failed: {result.stderr}")


run_reproduction(main)
