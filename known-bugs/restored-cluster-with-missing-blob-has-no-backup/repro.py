"""A cluster that was restored without one corrupt blob, as the manual describes, can never be
backed up again.

The control leaves the backup intact.
"""

import re
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

HEADER = "symbol,event_time,known_time,price\n"
PRICES = HEADER + "".join(
    f"A,2024-01-0{day}T12:00:00Z,2024-01-0{day}T12:00:00Z,{day}\n" for day in range(1, 6)
)
SCRATCH_KEY = b"SCRATCHKEYQZXJ"
SCRATCH = HEADER.encode() + SCRATCH_KEY + b",2024-01-01T12:00:00Z,2024-01-01T12:00:00Z,1\n"


def main() -> None:
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        directory, backup_directory = cluster.cluster_directory, cluster.directory / "backup"
        cluster.send_request("datasets/scratch/import", SCRATCH)
        cluster.run_command("cluster", "backup", backup_directory, "--dir", directory)
        cluster.kill_nodes(*(file.stem for file in directory.glob("run/*.pid")))
        shutil.rmtree(directory / "nodes")
        if not IS_CONTROL:
            for pack_file in (backup_directory / "blobs").iterdir():
                pack_file.write_bytes(
                    pack_file.read_bytes().replace(SCRATCH_KEY, b"R" + SCRATCH_KEY[1:])
                )

        result = cluster.try_command("cluster", "restore", backup_directory, "--dir", directory)
        if marker := re.search(r"delete (\S+) ", result.stderr):
            Path(marker[1]).unlink()
        cluster.start_nodes()
        cluster.send_request("datasets/prices/import", PRICES.encode())
        cluster.run_command("dataset", "revert", "scratch", "--to", "empty")

        errors = []
        for target in (cluster.directory / "new-backup", backup_directory):
            before = (target / "backup.json").read_text() if target.exists() else None
            result = cluster.try_command(
                "cluster", "backup", target, "--dir", directory, timeout_s=90
            )
            if (
                not (target / "backup.json").exists()
                or (target / "backup.json").read_text() == before
            ):
                errors.append(
                    f"the backup to {target.name} exited with {result.returncode}: "
                    f"{result.stderr[-400:]}"
                )
        check_promise(not errors, "; ".join(errors))


run_reproduction(main)
