"""A late vintage replaces a value that a skipped row stated. The control has no `deleted`."""

import csv
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

NAMES, CELLS = ("record_id", "1") if IS_CONTROL else ("record_id,deleted", "1,false")
DELIVERIES = [
    f"symbol,event_time,known_time,{NAMES},{columns}\n"
    f"A,2024-01-01T21:00:00Z,2024-01-0{day}T12:00:00Z,{CELLS},{values}\n"
    for columns, day, values in (
        ("close,x", 2, "10,500"),
        ("close", 4, "11"),
        ("close,x", 4, "11,500"),
        ("close,x", 3, "10,700"),
    )
]


def main() -> None:
    with Cluster("--coordinators", 1, "--stores", 1, "--gate-shards", 1, "--workers", 1) as cluster:
        for text in DELIVERIES:
            result = cluster.try_command(
                "import", "t", cluster.write_file("t.csv", text), "--missing-columns=keep"
            )
            if result.returncode == 2 and text == DELIVERIES[-1] and not IS_CONTROL:
                return  # A refusal is correct.
            result.check_returncode()
        cluster.run_command("snapshot", "seal", "t", "--frontier", "2024-06-01")
        output = cluster.run_command("dataset", "read", "t", "--as-of", "2024-06-01")
        values = [row["x"] for row in csv.DictReader(output.splitlines())]
        check_promise(values == ["500"], f"the newest version states x=500, but x is {values}")


run_reproduction(main)
