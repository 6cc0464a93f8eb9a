"""A specification that release 0.6.0 stored reads a file with swapped columns after the upgrade.

The control stores the specification with this release, which refuses that file.
RELEASE_0_6_0_LAUNCHER can name a built `bin/fenceline` of 0.6.0.
"""

import csv
import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, LAUNCHER, Cluster, check_promise, run_reproduction

RELEASE_COMMIT = "da1a56b8"
FLAGS = ["--column-names", "symbol,event_time,known_time,open,close", "--header-rows", "1"]
FIRST = "Ticker,Time,Seen,First,Last\nA,2024-01-02T10:00Z,2024-01-02T11:00Z,1,2\n"
SECOND = "Ticker,Time,Seen,Last,First\nA,2024-01-03T10:00Z,2024-01-03T11:00Z,2,1\n"


def build_release(directory: str) -> Path:
    if launcher := os.environ.get("RELEASE_0_6_0_LAUNCHER"):
        return Path(launcher)
    archive = subprocess.check_output(["git", "archive", RELEASE_COMMIT])
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    subprocess.run([Path(directory, "bin/fenceline"), "--version"], check=True)
    return Path(directory, "bin/fenceline")


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="fenceline-0.6.0-") as release_directory:
        launcher = LAUNCHER if IS_CONTROL else build_release(release_directory)
        with Cluster("--workers", 1, "--gate-shards", 1, launcher=launcher) as cluster:
            cluster.run_command("import", "t", cluster.write_file("t.csv", FIRST), *FLAGS)
            cluster.run_command("cluster", "down", "--dir", cluster.cluster_directory)
            cluster.launcher = LAUNCHER
            cluster.start_nodes()
            cluster.run_command("cluster", "upgrade", "--dir", cluster.cluster_directory)

            result = cluster.try_command("import", "t", cluster.write_file("t.csv", SECOND))
            if "--column-names" in result.stderr and result.returncode == 2:
                return  # A refusal is correct.
            result.check_returncode()
            cluster.run_command("snapshot", "seal", "t")
            output = cluster.run_command("dataset", "export", "t")
            closes = [row["close"] for row in csv.DictReader(output.splitlines())]
            check_promise(closes == ["2", "2"], f"both files have Last=2, but close is {closes}")


run_reproduction(main)
