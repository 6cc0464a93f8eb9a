"""A value that release 0.4.0 copied into a revision hides an older correction without a refusal.

backup.tar.gz is that release's backup after the imports of HISTORY. The control runs them now.
"""

import shutil
import sys
import tarfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

# Each has its value columns, the day of its known time, its values and a flag.
HISTORY = [
    ("close,vwap", 2, "10,20", "--repeats=revisions"),
    ("vwap", 6, "21", "--missing-columns=keep"),
]


def write_row(cluster: Cluster, columns: str, day: int, values: str) -> Path:
    row = f"A,2024-01-01T12:00Z,2024-01-0{day}T12:00Z,{values}"
    return cluster.write_file("rows.csv", f"symbol,event_time,known_time,{columns}\n{row}\n")


def main() -> None:
    with Cluster("--workers=1", "--gate-shards=1") as cluster:
        if IS_CONTROL:
            for columns, day, values, flag in HISTORY:
                file = write_row(cluster, columns, day, values)
                cluster.run_command("import", "prices", file, flag)
        else:
            with tarfile.open(Path(__file__).with_name("backup.tar.gz")) as archive:
                archive.extractall(cluster.directory, filter="data")
            cluster.run_command("cluster", "down", "--dir", cluster.cluster_directory)
            shutil.rmtree(cluster.cluster_directory / "nodes")
            backup = cluster.directory / "backup"
            cluster.run_command("cluster", "restore", backup, "--dir", cluster.cluster_directory)
        correction = write_row(cluster, "close,vwap", 4, "11,20")
        result = cluster.try_command("import", "prices", correction)
        assert result.returncode == 0 or "--missing-columns" in result.stderr, result.stderr
        check_promise(result.returncode, "close=11 was accepted, but a copied close=10 hides it")


run_reproduction(main)
