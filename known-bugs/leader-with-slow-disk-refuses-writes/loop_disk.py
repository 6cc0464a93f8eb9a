"""Puts one node's data directory on a loop device. Needs root, mkfs.xfs, xfs_io and fsfreeze."""

import subprocess

from harness import Cluster, wait_until


def run_tool(*arguments: object) -> str:
    command = list(map(str, arguments))
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


class LoopDisk:
    def __init__(self, cluster: Cluster, node_id: str) -> None:
        self.cluster, self.node_id, self.is_frozen = cluster, node_id, False
        self.image_file = cluster.directory.resolve() / f"{node_id}.img"
        self.mount_point = cluster.directory.resolve() / f"{node_id}-disk"

    def __enter__(self) -> "LoopDisk":
        self.mount_point.mkdir()
        run_tool("truncate", "-s", "700M", self.image_file)
        run_tool("mkfs.xfs", "-q", self.image_file)
        run_tool("mount", "-o", "loop", self.image_file, self.mount_point)
        return self

    def __exit__(self, *_: object) -> None:
        if self.is_frozen:
            run_tool("fsfreeze", "--unfreeze", self.mount_point)
        self.cluster.kill_nodes(self.node_id)
        command = ["umount", self.mount_point]
        wait_until(
            lambda: not subprocess.run(command, capture_output=True).returncode, 30, "umount"
        )

    def link_data_directory(self) -> None:
        (self.cluster.cluster_directory / "nodes").mkdir(parents=True, exist_ok=True)
        (self.cluster.cluster_directory / "nodes" / self.node_id).symlink_to(self.mount_point)

    def block_writes(self) -> None:
        self.check_mount_point()
        run_tool("fsfreeze", "--freeze", self.mount_point)
        self.is_frozen = True

    def fail_operations(self) -> None:
        self.check_mount_point()
        run_tool("xfs_io", "-x", "-c", "shutdown", self.mount_point)

    def check_mount_point(self) -> None:
        output = run_tool("findmnt", "-n", "-o", "SOURCE,TARGET", "-T", self.mount_point)
        device, target = output.split()
        backing_file = run_tool("losetup", "-n", "-O", "BACK-FILE", device).strip()
        if target != str(self.mount_point) or backing_file != str(self.image_file):
            raise RuntimeError(f"{self.mount_point} is not the mount point of {self.image_file}")
