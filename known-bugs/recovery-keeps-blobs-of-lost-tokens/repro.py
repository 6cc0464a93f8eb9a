"""A forced recovery loses an import, and the store never frees that import's blob."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until


def count_blobs(cluster: Cluster) -> int:
    nodes = cluster.send_request("cluster")["nodes"]
    return sum(node["metrics"].get("blob_count", 0) for node in nodes)


def main() -> None:
    with Cluster("--workers", 1, "--stores", 1, "--gate-shards", 1) as cluster:
        cluster.kill_nodes("coordinator-3")
        if not IS_CONTROL:
            rows = cluster.write_file("rows.csv", "symbol,event_time,x\nA,2024-01-02T00:00Z,1\n")
            cluster.run_command("import", "lost", rows, "--known-delay=0s")
        cluster.kill_nodes("coordinator-1", "coordinator-2")
        cluster.start_coordinator("coordinator-3")
        recover = ("cluster", "recover", "--dir", cluster.cluster_directory, "--accept-data-loss")
        wait_until(lambda: cluster.try_command(*recover).returncode == 0, 60, "forced recovery")
        time.sleep(65)
        blob_count = count_blobs(cluster)
        check_promise(blob_count == 0, f"the store keeps {blob_count} unreferenced blobs")


run_reproduction(main)
