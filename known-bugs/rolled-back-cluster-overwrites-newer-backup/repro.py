"""A cluster whose volumes were rolled back replaces the only backup of the writes that it has lost.

The control goes back with `cluster restore` of an earlier backup instead of an image.
"""

import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

PRICES = b"symbol,event_time,known_time,price\nA,2024-01-01T12:00:00Z,2024-01-01T12:00:00Z,1\n"


def main() -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster:
        directory, backup_directory, image = (
            cluster.cluster_directory,
            cluster.directory / "backup",
            cluster.directory / "image",
        )

        def delete_nodes() -> None:
            cluster.run_command("cluster", "down", "--dir", directory)
            shutil.rmtree(directory / "nodes")

        cluster.send_request("datasets/monday/import", PRICES)
        if IS_CONTROL:
            cluster.run_command("cluster", "backup", image, "--dir", directory)
        else:
            cluster.run_command("cluster", "down", "--dir", directory)
            subprocess.run(["cp", "-a", directory / "nodes", image], check=True)
            cluster.start_nodes()
        cluster.send_request("datasets/tuesday/import", PRICES)
        cluster.run_command("cluster", "backup", backup_directory, "--dir", directory)

        delete_nodes()
        if IS_CONTROL:
            cluster.run_command("cluster", "restore", image, "--dir", directory)
        else:
            image.rename(directory / "nodes")
            cluster.start_nodes()
        for name in ("wednesday", "thursday", "friday"):
            cluster.send_request(f"datasets/{name}/import", PRICES)
        result = cluster.try_command("cluster", "backup", backup_directory, "--dir", directory)
        print("backup:", result.returncode, result.stderr.strip())

        delete_nodes()
        cluster.run_command("cluster", "restore", backup_directory, "--dir", directory)
        status, content = cluster.try_request("datasets/tuesday")
        check_promise(
            status == 200, f"the only backup of an acknowledged import was replaced: {content}"
        )


run_reproduction(main)
