"""A real cluster, controlled through the command line."""

import json
import os
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

ROOT = Path(__file__).parents[2]
os.environ.setdefault("FENCELINE_PYTHON_ENVIRONMENT", str(ROOT / ".env"))


class LocalCluster:
    def __init__(self, directory, executable):
        self.directory = directory
        self.executable = executable
        self.config_file = directory / "client.json"

    def run_cli(self, *arguments):
        command = [self.executable, *map(str, arguments)]
        environment = os.environ | {"FENCELINE_CONFIG": str(self.config_file)}
        return subprocess.check_output(command, env=environment, text=True)

    def start_nodes(self, *options):
        self.run_cli("cluster", "up", "--dir", self.directory, *options)

    def get_pid(self, node_id):
        nodes = json.loads(self.run_cli("cluster", "status", "--json"))["nodes"]
        return next(node["pid"] for node in nodes if node["id"] == node_id)

    @contextmanager
    def kill_node(self, node_id):
        os.kill(self.get_pid(node_id), signal.SIGKILL)
        try:
            yield
        finally:
            self.start_nodes()


@contextmanager
def start_cluster(directory, *options, executable=ROOT / "bin/fenceline", uses_tls=False):
    cluster = LocalCluster(directory, executable)
    try:
        cluster.start_nodes(*options)
        if uses_tls:
            cluster.run_cli("cluster", "down", "--dir", directory)
            cluster.run_cli("cluster", "certificates", "--dir", directory)
            cluster.start_nodes()
        yield cluster
    finally:
        cluster.run_cli("cluster", "down", "--dir", directory)


def wait_until(get_value, timeout_seconds=120):
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"No value within {timeout_seconds} s"
        time.sleep(0.05)
    return value
