"""A recovered host's image that lists only its own store leads alone."""

import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

COORDINATORS = ("coordinator-1", "coordinator-2", "coordinator-3")
STORES = ("store-1", "store-2", "store-3")


def import_day(cluster: Cluster, day: int) -> None:
    moment = f"2024-01-{day:02}T00:00:00Z"
    cluster.send_request(
        "datasets/prices/import",
        f"symbol,event_time,known_time,price\nA,{moment},{moment},{day}\n".encode(),
    )


def start_node(cluster: Cluster, name: str, *options: str) -> subprocess.Popen:
    root = cluster.cluster_directory
    command = [cluster.launcher, "node", name.split("-")[0], "--dir", root, "--id", name, *options]
    with (root / f"logs/{name}.log").open("a") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log, env=cluster.environment)
    (root / f"run/{name}.pid").write_text(str(process.pid))
    return process


def main() -> None:
    with Cluster("--workers", 0, "--gate-shards", 1) as cluster:
        root = cluster.cluster_directory
        host_nodes, lost_nodes = ("coordinator-3", "store-3"), (*COORDINATORS[:2], *STORES[:2])
        topology_file = root / "topology.json"
        full_topology = topology_file.read_text()
        import_day(cluster, 1)
        time.sleep(3)
        cluster.kill_nodes(*lost_nodes)  # Two of three hosts are lost for good.
        for name in lost_nodes:
            shutil.rmtree(root / "nodes" / name)
        cluster.run_command("cluster", "recover", "--dir", root, "--accept-data-loss")

        # Step 5 of operations.md. The operator then takes an image of the surviving host.
        reduced_topology = json.loads(full_topology)
        reduced_topology["nodes"] = [
            node for node in reduced_topology["nodes"] if node["node_id"] not in STORES[:2]
        ]
        topology_file.write_text(json.dumps(reduced_topology))
        cluster.run_command("cluster", "down", "--dir", root)
        for name in host_nodes:
            # The image keeps the files' creation times, as a volume's snapshot does.
            (root / "nodes" / name).rename(cluster.directory / name)
            shutil.copytree(cluster.directory / name, root / "nodes" / name)

        topology_file.write_text(full_topology)  # Two new hosts replace the lost ones.
        cluster.start_nodes()
        for name in COORDINATORS[:2]:
            cluster.run_command("cluster", "add", name)
        import_day(cluster, 2)
        import_day(cluster, 3)
        time.sleep(3)

        cluster.kill_nodes(
            *COORDINATORS, *STORES
        )  # A power loss. The host with the old image starts first.
        for name in host_nodes:
            shutil.rmtree(root / "nodes" / name)
            (cluster.directory / name).rename(root / "nodes" / name)
        if not IS_CONTROL:
            topology_file.write_text(json.dumps(reduced_topology))
        for name in host_nodes:
            start_node(cluster, name)
        time.sleep(12)
        early = cluster.try_request("datasets/prices")[1].get("row_count")
        check_promise(early in (None, 3), f"of 3 rows, the old host served {early}")


run_reproduction(main)
