"""A refused duplicate store replaces the running original after a pause of the sole coordinator.

The control leaves out the pause.
"""

import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until


def main() -> None:
    with Cluster("--workers", 0, "--gate-shards", 1, "--coordinators", 1, "--stores", 1) as cluster:
        root = cluster.cluster_directory

        def get_store_address() -> str:
            return next(
                node["address"]
                for node in cluster.send_request("cluster")["nodes"]
                if node["id"] == "store-1"
            )

        rows = "symbol,event_time,known_time,price\nA,2024-01-01T12:00:00Z,2024-01-01T12:00:00Z,1\n"
        cluster.run_command("import", "prices", cluster.write_file("prices.csv", rows))
        cluster.run_command("snapshot", "seal")
        expected_address = get_store_address()
        shutil.copytree(
            root, root / "second", ignore=shutil.ignore_patterns("nodes", "run", "second")
        )
        with socket.socket() as listener:
            listener.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{listener.getsockname()[1]}"
        log_file = root / "logs/duplicate.log"
        with log_file.open("w") as log:
            command = [
                cluster.launcher,
                "node",
                "store",
                "--dir",
                root / "second",
                "--id",
                "store-1",
                "--address",
                address,
            ]
            (root / "run/duplicate.pid").write_text(
                str(subprocess.Popen(command, stdout=log, stderr=log).pid)
            )
        wait_until(
            lambda: "Another store named" in log_file.read_text(), 60, "refusal of the duplicate"
        )
        for attempt_index in range(6):
            if not IS_CONTROL:
                cluster.signal_nodes(signal.SIGSTOP, "coordinator-1")
            time.sleep(7)
            cluster.signal_nodes(signal.SIGCONT, "coordinator-1")
            time.sleep(3)
            if get_store_address() != expected_address:
                cluster.kill_nodes("gateway-1")  # Empties the gateway's blob cache.
                cluster.try_command("cluster", "up", "--dir", root, timeout_s=10)
                export = cluster.try_command("dataset", "export", "prices", timeout_s=20)
                warnings = cluster.send_request("cluster")["warnings"]
                check_promise(
                    False,
                    f"the duplicate joined after {attempt_index + 1} pauses; "
                    f"export: {export.stdout}{export.stderr}; warnings: {warnings}",
                )


run_reproduction(main)
