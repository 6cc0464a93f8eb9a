"""A corrected row of an export that is cut to its source's columns is shifted again.

In the control, the row keeps the columns of the export.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

OPTIONS = ("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1)
FIRST = "symbol,event_time,known_time,x\nA,2024-01-02T10:00:00Z,2024-01-02T12:00:00Z,1\n"


def main() -> None:
    with Cluster(*OPTIONS) as cluster:
        first = cluster.write_file("first.csv", FIRST)
        cluster.run_command("import", "bars", first, "--event-time-shift", "1m")
        cluster.run_command("snapshot", "seal", "bars")
        export = cluster.run_command("dataset", "export", "bars")
        correction = export.replace("T12:00", "T13:00").replace("false,1", "false,2")
        rows = [line.split(",") for line in correction.splitlines()]
        text = "".join(",".join(row if IS_CONTROL else row[:3] + row[5:]) + "\n" for row in rows)

        if cluster.try_command("import", "bars", cluster.write_file("cut.csv", text)).returncode:
            return  # A refusal is correct.
        history = cluster.run_command("dataset", "history", "bars", "--key", "A")
        check_promise("T10:02" not in history, "the row of 10:01 is stored again at 10:02")


run_reproduction(main)
