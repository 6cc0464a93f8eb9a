"""One local cluster and its MinIO server. It must run in its own network namespace, and signals
only its own children.
"""

import hashlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from history_check.record import History

LAUNCHER = Path("bin/fenceline").absolute()
BUCKET_PORT = 9900
BUCKET_ENDPOINT = f"http://127.0.0.1:{BUCKET_PORT}"
BUCKET_BACKUP = ["s3://history/backup", "--backup-endpoint", BUCKET_ENDPOINT]
FIRST_GROUP_ID = 45000  # Each node has its own group id, by which nftables marks its connections.


class LocalCluster:
    def __init__(self, directory: Path, history: History) -> None:
        self.directory, self.history = directory, history
        self.config_file = directory / "client.json"
        self.environment = os.environ | {
            "FENCELINE_CONFIG": str(self.config_file),
            "FENCELINE_GATEWAY_JAVA_OPTIONS": "-Xmx1500m",
        }
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.ports: dict[str, int] = {}
        self.node_options: dict[str, list[str]] = {}
        self.group_ids: dict[str, int] = {}
        self.clock_files: dict[str, Path] = {}
        self.stopped_nodes: set[str] = set()
        self.snapshot_entry_count = 1000

    def run_command(
        self, *arguments: object, timeout: float = 240, is_checked: bool = True
    ) -> bool:
        result = subprocess.run(
            [str(LAUNCHER), *map(str, arguments)],
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        output = (result.stdout + result.stderr)[-800:]
        self.history.write_event(
            "command", command=list(map(str, arguments)), code=result.returncode, output=output
        )
        if result.returncode and is_checked:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {output}")
        return result.returncode == 0

    def create_bucket(self) -> list[str]:
        """Returns the options of `cluster up` for a new MinIO server."""
        secret = hashlib.sha256(os.urandom(16)).hexdigest()[:24]
        self.environment |= {
            "MINIO_ROOT_USER": "history",
            "MINIO_ROOT_PASSWORD": secret,
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
            "AWS_ACCESS_KEY_ID": "history",
            "AWS_SECRET_ACCESS_KEY": secret,
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        (self.directory.parent / "minio" / "history").mkdir(parents=True)
        self.ports["bucket"] = BUCKET_PORT
        self.start_nodes(["bucket"])
        time.sleep(5)
        return [
            "--object-store",
            "s3://history/cluster",
            "--s3-endpoint",
            BUCKET_ENDPOINT,
            "--move-after",
            "5s",
            "--delete-after",
            "5s",
        ]

    def create_cluster(self, options: list[object], has_clock_faults: bool) -> None:
        try:
            self.run_command("cluster", "up", "--dir", self.directory, *options)
        finally:
            self.run_command("cluster", "down", "--dir", self.directory)
        for node in json.loads((self.directory / "topology.json").read_text())["nodes"]:
            name = node["node_id"]
            self.node_options[name], self.ports[name] = [], int(node["address"].split(":")[1])
            if has_clock_faults and name.endswith("-1"):
                self.clock_files[name] = self.directory / f"{name}.clock"
                self.set_clock_offset(name, 0)
        self.start_nodes(self.list_nodes())

    @contextmanager
    def restore_backup(self, source: list[str]) -> Iterator[None]:
        """Yields while the restore is still running, because it serves reads before it ends."""
        try:
            with ThreadPoolExecutor(1) as executor:
                restore = executor.submit(
                    self.run_command, "cluster", "restore", *source, "--dir", self.directory
                )
                while not self.config_file.exists() and not restore.done():
                    time.sleep(0.5)
                try:
                    yield
                finally:
                    restore.result()
        finally:
            self.run_command("cluster", "down", "--dir", self.directory, is_checked=False)

    def set_clock_offset(self, name: str, seconds: int) -> None:
        temporary_file = self.clock_files[name].with_suffix(".next")
        temporary_file.write_text(f"{seconds:+d}\n")
        temporary_file.rename(self.clock_files[name])

    def list_nodes(self, role: str = "") -> list[str]:
        return [name for name in list(self.node_options) if name.startswith(role)]

    def get_group_id(self, name: str) -> int:
        return self.group_ids.setdefault(name, FIRST_GROUP_ID + len(self.group_ids))

    def start_nodes(self, names: list[str], *extra_options: str) -> None:
        for name in names:
            role, environment = name.split("-")[0], self.environment
            if role == "bucket":
                command = [
                    "bin/minio",
                    "server",
                    "--quiet",
                    "--certs-dir",
                    self.directory.parent / "minio-certs",
                    "--address",
                    f"127.0.0.1:{BUCKET_PORT}",
                    self.directory.parent / "minio",
                ]
            elif role == "follower":
                command = [LAUNCHER, "cluster", "backup", *BUCKET_BACKUP, "--follow"]
                command += ["--dir", self.directory]
            else:
                command = [
                    LAUNCHER,
                    "node",
                    role,
                    "--id",
                    name,
                    "--dir",
                    self.directory,
                    "--owner-pid",
                    os.getpid(),
                    *self.node_options[name],
                ]
                command += (
                    [f"--snapshot-entries={self.snapshot_entry_count}"]
                    if role == "coordinator"
                    else []
                )
            if name in self.clock_files:
                environment = environment | {
                    "LD_PRELOAD": subprocess.check_output(
                        ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True
                    ).strip(),
                    "FAKETIME_TIMESTAMP_FILE": str(self.clock_files[name]),
                    "FAKETIME_CACHE_DURATION": "1",
                    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
                    "NO_FAKE_STAT": "1",
                    "FAKETIME_DISABLE_SHM": "1",
                }
            with (self.directory.parent / f"{name}.log").open("a") as log:
                # In the caller's process group, a paused node would get SIGHUP when that group is
                # orphaned.
                self.processes[name] = subprocess.Popen(
                    [*map(str, command), *extra_options],
                    env=environment,
                    stdout=log,
                    stderr=log,
                    group=self.get_group_id(name),
                    start_new_session=True,
                )
            self.stopped_nodes.discard(name)

    def signal_nodes(self, names: list[str], signal_number: int) -> None:
        for name in names:
            self.processes[name].send_signal(signal_number)

    def record_exit(self, name: str) -> bool:
        """Returns whether a node that was not killed has exited."""
        code = self.processes[name].poll()
        if has_exited := code is not None and name not in self.stopped_nodes:
            self.history.write_event("node_exit", node=name, code=code)
        return has_exited

    def kill_nodes(self, names: list[str]) -> None:
        for name in names:
            self.record_exit(name)
        self.stopped_nodes.update(names)
        self.signal_nodes(names, signal.SIGKILL)
        for name in names:
            self.processes[name].wait()
