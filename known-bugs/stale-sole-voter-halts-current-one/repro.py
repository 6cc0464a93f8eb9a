"""An old image that has run once halts the coordinator to which the sole vote has moved since.

In the control, the image has never run.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction


def main() -> None:
    with Cluster("--workers", 0, "--gate-shards", 1, "--stores", 1) as cluster:
        root = cluster.cluster_directory
        for name in ("coordinator-2", "coordinator-3"):
            cluster.run_command("cluster", "drain", name)
        cluster.run_command("cluster", "down", "--dir", root)
        shutil.copytree(root / "nodes", root / "current")
        if not IS_CONTROL:
            cluster.start_nodes()
            cluster.run_command("cluster", "down", "--dir", root)
        (root / "nodes").rename(root / "image")
        (root / "current").rename(root / "nodes")

        cluster.start_nodes()
        cluster.run_command("cluster", "add", "coordinator-2")
        cluster.run_command("cluster", "drain", "coordinator-1")
        cluster.kill_nodes("coordinator-1", "coordinator-3")
        shutil.rmtree(root / "nodes/coordinator-1")
        (root / "image/coordinator-1").rename(root / "nodes/coordinator-1")
        cluster.start_coordinator("coordinator-1")
        time.sleep(20)
        check_promise(cluster.get_process_id("coordinator-2"), "the current sole voter has exited")


run_reproduction(main)
