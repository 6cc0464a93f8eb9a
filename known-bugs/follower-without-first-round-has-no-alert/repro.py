"""A continuous backup that ends between its full backup and its first round never raises the
warning.

In the control, it is killed 15 s later.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction


def main() -> None:
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1) as cluster:
        command = [
            cluster.launcher,
            "cluster",
            "backup",
            cluster.directory / "backup",
            "--dir",
            cluster.cluster_directory,
            "--follow",
        ]
        follower = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        try:
            if not any("holds everything" in line for line in follower.stderr):
                raise RuntimeError("the follower has exited without a backup")
            if IS_CONTROL:
                time.sleep(15)
        finally:
            follower.kill()
            follower.wait()
        time.sleep(70)
        status = cluster.try_command("cluster", "status")
        ages = [line for line in status.stdout.splitlines() if "backup" in line]
        check_promise(
            "backup" in status.stderr,
            f"the follower has been dead for 70 s, and the status has no warning: {ages}",
        )


run_reproduction(main)
