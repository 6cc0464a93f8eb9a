"""After a change to tabs and the US format, a stored --decimal-comma reads 1,500 as 1.5.

In the control, the volume is 1500.
"""

import csv
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

OPTIONS = ("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1)
FLAGS = ["--key", "Ticker", "--event-time", "Time", "--known-delay", "0s", "--decimal-comma"]


def main() -> None:
    with Cluster(*OPTIONS) as cluster:
        first = "Ticker;Time;Volume\nA;2024-01-02T10:00Z;1200,5\n"
        cluster.run_command("import", "prices", cluster.write_file("first.csv", first), *FLAGS)
        volume = "1500" if IS_CONTROL else "1,500"
        second = f"Ticker\tTime\tVolume\nB\t2024-01-03T10:00Z\t{volume}\n"
        result = cluster.try_command("import", "prices", cluster.write_file("second.tsv", second))
        if result.returncode:
            print("refused:", result.stderr[:200])
            return
        history = cluster.run_command("dataset", "history", "prices", "--key", "B")
        row = next(csv.DictReader(history.splitlines()))
        check_promise(float(row["Volume"]) == 1500, f"{volume} is stored as {row['Volume']}")


run_reproduction(main)
