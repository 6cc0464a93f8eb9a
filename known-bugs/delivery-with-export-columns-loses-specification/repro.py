"""A delivery that gains `record_id` and `deleted` loses its flags. The control gains only one."""

import csv
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

NAMES, CELLS = ("record_id", "1") if IS_CONTROL else ("record_id,deleted", "1,false")
DELIVERIES = [
    "symbol,event_time,known_time,x\nA,2024-01-02T10:00Z,2024-01-02T11:00Z,1\n",
    f"symbol,event_time,known_time,{NAMES},x\nA,2024-01-03T10:00Z,2024-01-03T11:00Z,{CELLS},-999\n",
]


def main() -> None:
    with Cluster("--coordinators", 1, "--stores", 1, "--gate-shards", 1, "--workers", 1) as cluster:
        for text in DELIVERIES:
            result = cluster.try_command(
                "import",
                "t",
                cluster.write_file("t.csv", text),
                *(["--null-value=-999"] if text == DELIVERIES[0] else []),
            )
            if result.returncode == 2 and text == DELIVERIES[-1] and not IS_CONTROL:
                return  # A refusal is correct.
            result.check_returncode()
        cluster.run_command("snapshot", "seal", "t", "--frontier", "2024-06-01")
        output = cluster.run_command("dataset", "read", "t", "--as-of", "2024-06-01")
        values = [row["x"] for row in csv.DictReader(output.splitlines())]
        check_promise(
            values == ["1", ""], f"the specification makes -999 a null, but x is {values}"
        )


run_reproduction(main)
