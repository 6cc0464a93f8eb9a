"""An interrupted restore can neither be repeated nor started once the original's next backup has
run.

The restored cluster has acknowledged an import by then. The control leaves out that next backup.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

os.environ["FENCELINE_WORKER_JAVA_OPTIONS"] = "-Xmx950m"
HEADER = "symbol,event_time,known_time,price"


def import_prices(cluster: Cluster, dataset: str, key_count: int) -> None:
    rows = [
        f"K{key},2024-01-02T12:00Z,2024-01-02T12:00Z,{hash(str(key)) % 10**9}"
        for key in range(key_count)
    ]
    cluster.run_command(
        "import", dataset, cluster.write_file("prices.csv", "\n".join([HEADER, *rows]))
    )


def main() -> None:
    with (
        Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 2) as original,
        Cluster(is_started=False) as restored,
    ):
        backup_directory = original.directory / "backup"
        backup_command = (
            "cluster",
            "backup",
            backup_directory,
            "--dir",
            original.cluster_directory,
        )
        restore_command = (
            "cluster",
            "restore",
            backup_directory,
            "--dir",
            restored.cluster_directory,
        )
        import_prices(original, "prices", 50_000)
        original.run_command("snapshot", "seal")
        expected = original.run_command("dataset", "export", "prices")
        original.run_command(*backup_command)

        process = subprocess.Popen(
            [restored.launcher, *restore_command], stderr=subprocess.PIPE, text=True
        )
        try:
            if not any("serves reads" in line for line in process.stderr):
                raise RuntimeError("the restore has exited before it served reads")
        finally:
            process.kill()
            process.wait()
        import_prices(restored, "accepted", 10)
        if not IS_CONTROL:
            original.run_command(*backup_command)

        rerun = restored.try_command(*restore_command)
        start = restored.try_command("cluster", "up", "--dir", restored.cluster_directory)
        check_promise(
            rerun.returncode == 0,
            f"the repeated restore gave: {rerun.stderr} Then cluster up gave: {start.stderr}",
        )
        check_promise(
            restored.run_command("dataset", "export", "prices") == expected,
            "the restored dataset differs",
        )


run_reproduction(main)
