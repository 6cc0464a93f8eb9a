"""Widening an int64 column changes the id of an unchanged flow over ordinary volumes.

A repeated submission with the same idempotency key then starts a second batch run. The control
imports a whole volume, which leaves the column's type.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

FLOW = "flow activity\ninput trades\nbar 1d\noutput deviation = ts_std(sum(trades.size), 3)\n"
HEADER = "symbol,event_time,known_time,size\n"


def format_row(day: int, size: float) -> str:
    return f"A,2024-01-0{day}T12:00:00Z,2024-01-0{day}T12:00:00Z,{size}\n"


def main() -> None:
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        history = HEADER + "".join(format_row(day, day * day) for day in range(2, 7))
        file = cluster.write_file("history.csv", history)
        cluster.run_command("import", "trades", file, "--type", "size=int64")
        cluster.run_command("snapshot", "seal")
        request = {"flow": {"text": FLOW}, "idempotency_key": "activity"}
        first = cluster.send_request("runs", request)

        delivery = HEADER + format_row(7, 2 if IS_CONTROL else 1.5)
        options = [] if IS_CONTROL else ["--type", "size=float64"]
        cluster.run_command("import", "trades", cluster.write_file("next.csv", delivery), *options)
        cluster.run_command("snapshot", "seal")
        second = cluster.send_request("runs", request)
        runs = [cluster.send_request(f"runs/{run['run_id']}") for run in (first, second)]
        descriptions = [(run["run_id"], run["flow_id"][:12], run["state"]) for run in runs]
        print(descriptions)
        check_promise(
            first["run_id"] == second["run_id"],
            f"one text and one idempotency key gave two runs: {descriptions}",
        )


run_reproduction(main)
