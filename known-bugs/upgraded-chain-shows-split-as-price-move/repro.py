"""After an upgrade from 0.5.0, a new reader of a version that passes on an adjusted price shows a
split as -50%.

The control takes the same steps with this release only, which refuses the reader.
RELEASE_0_5_0_LAUNCHER can name a built `bin/fenceline` of 0.5.0.
"""

import csv
import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, LAUNCHER, Cluster, check_promise, run_reproduction

RELEASE_COMMIT = "8a9f46a4"
FEATURES = (
    "flow features\ninput prices\ninput splits\nbar 1d\noutput close = last(prices.close) / "
    "adjustment_factor(splits.ratio)\n"
)
UNIVERSE = (
    'flow universe\ninput "features@1" as features\nbar 1d\noutput close = '
    "last(features.close)\nfilter close > 5\n"
)
READER = (
    'flow reader\ninput "universe@latest" as universe\nbar 1d\nlet close = '
    "last(universe.close)\noutput ret = close / lag(close, 1) - 1\n"
)
PRICES = "symbol,event_time,known_time,close\n" + "".join(
    f"A,2024-01-0{day}T00:00:00Z,2024-01-0{day}T00:00:00Z,{100.5 if day < 5 else 50.25}\n"
    for day in range(2, 8)
)
SPLITS = "symbol,event_time,known_time,ratio\nA,2024-01-05T00:00:00Z,2024-01-05T00:00:00Z,2.0\n"


def build_release(directory: str) -> Path:
    if launcher := os.environ.get("RELEASE_0_5_0_LAUNCHER"):
        return Path(launcher)
    archive = subprocess.run(
        ["git", "archive", RELEASE_COMMIT], stdout=subprocess.PIPE, check=True
    ).stdout
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    subprocess.run([Path(directory, "bin/fenceline"), "--version"], check=True)
    return Path(directory, "bin/fenceline")


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="fenceline-0.5.0-") as release_directory:
        launcher = LAUNCHER if IS_CONTROL else build_release(release_directory)
        with Cluster("--workers", 1, "--gate-shards", 1, launcher=launcher) as cluster:
            cluster.send_request("datasets/prices/import", PRICES.encode())
            cluster.send_request("datasets/splits/import", SPLITS.encode())
            cluster.run_command("snapshot", "seal", "--frontier", "2024-01-07")
            files = [
                cluster.write_file("features.flow", FEATURES),
                cluster.write_file("universe.flow", UNIVERSE),
            ]
            for file in files:
                cluster.run_command("run", file)
            cluster.run_command("cluster", "down", "--dir", cluster.cluster_directory)
            cluster.launcher = LAUNCHER
            cluster.start_nodes()
            for file in files:  # Submitting them again does not help.
                cluster.run_command("run", file)

            result = cluster.try_command("run", cluster.write_file("reader.flow", READER))
            if "split" in result.stderr:
                return  # A refusal or a note.
            result.check_returncode()
            returns = [
                float(row["ret"])
                for row in csv.DictReader(
                    cluster.run_command("results", "get", result.stdout.strip()).splitlines()
                )
            ]
            check_promise(
                not any(returns), f"only a split happened, but the reader's returns are {returns}"
            )


run_reproduction(main)
