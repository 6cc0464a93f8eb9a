"""A quarter's total revises its last month from an earlier import. The control adds a month."""

import csv
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

FLAGS = ["--period", "end", "--timezone", "UTC", "--repeats", "revisions"]
HEADER = "symbol,event_time,known_time,x\n"
DELIVERIES = [
    HEADER + "A,2024-03,2024-04-15,12\n",
    HEADER + f"A,{'2024-04' if IS_CONTROL else '2024-Q1'},2024-05-15,33\n",
]


def main() -> None:
    with Cluster("--coordinators", 1, "--stores", 1, "--gate-shards", 1, "--workers", 1) as cluster:
        for text in DELIVERIES:
            result = cluster.try_command("import", "t", cluster.write_file("t.csv", text), *FLAGS)
            if result.returncode == 2 and text == DELIVERIES[-1] and not IS_CONTROL:
                return  # A refusal is correct.
            result.check_returncode()
        cluster.run_command("snapshot", "seal", "t", "--frontier", "2024-06-01")
        output = cluster.run_command("dataset", "read", "t", "--as-of", "2024-06-01")
        values = [row["x"] for row in csv.DictReader(output.splitlines())]
        check_promise("12" in values, f"March has the value 12, but the series is {values}")


run_reproduction(main)
