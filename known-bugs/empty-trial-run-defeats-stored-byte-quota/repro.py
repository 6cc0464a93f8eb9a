"""After a trial run whose windows are empty, the full runs exceed max_stored_bytes."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

MAX_STORED_BYTES = 1_000_000
FLOW = (
    "flow average\ninput prices\nparam n = 5\nbar 1d\n"
    "output x = ts_mean(sqrt(latest(prices.price, 200d) * bar_index()), n)\n"
)
GRID = {"n": [5, 6, 7, 8, 9, 10, 11, 12]}


def main() -> None:
    with Cluster() as cluster:
        rows = "".join(
            f"K{key},2020-01-01T00:00:00Z,2020-01-01T00:00:00Z,{key + 2}\n" for key in range(3000)
        )
        cluster.send_request(
            "datasets/prices/import?file_name=a.csv",
            f"symbol,event_time,known_time,price\n{rows}".encode(),
        )
        cluster.send_request("snapshots", {"frontier": "2020-04-09"})
        token = cluster.run_command(
            "user", "add", "alice", "--role", "analyst", "--max-stored-bytes", MAX_STORED_BYTES
        ).strip()
        for window_range in [{}] if IS_CONTROL else [{"to": "2020-01-04"}, {}]:
            status, _ = cluster.try_request(
                "sweeps",
                {"run": {"flow": {"text": FLOW}} | window_range, "grid": GRID},
                token=token,
            )
            print(window_range, "gave HTTP", status)
            wait_until(
                lambda: not cluster.send_request("runs?state=running")["runs"],
                120,
                "the end of all runs",
            )
        usage = next(iter(cluster.send_request("usage", token=token).values()))[0]
        byte_count = next(value for name, value in usage.items() if name.startswith("result"))
        check_promise(
            byte_count <= 2 * MAX_STORED_BYTES,
            f"alice stores {byte_count} bytes with max_stored_bytes={MAX_STORED_BYTES}",
        )


run_reproduction(main)
