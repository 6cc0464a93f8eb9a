"""`cluster restart` accepts a cluster with 2 copies on 2 stores, restarts its coordinators, and
then never ends.

The control has 3 stores.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, LAUNCHER, Cluster, check_promise, run_reproduction, wait_until

STORE_TIMEOUT_S = 40


def main() -> None:
    with Cluster("--stores", 3 if IS_CONTROL else 2, "--workers", 1, "--gate-shards", 1) as cluster:
        log_file = cluster.directory / "restart.log"
        with log_file.open("w") as log:
            process = subprocess.Popen(
                [LAUNCHER, "cluster", "restart", "--dir", cluster.cluster_directory], stderr=log
            )
        try:
            wait_until(
                lambda: process.poll() is not None or "store-1" in log_file.read_text(),
                240,
                "the first store's turn",
            )
            deadline = time.monotonic() + STORE_TIMEOUT_S
            while process.poll() is None and "Restarting store" not in log_file.read_text():
                check_promise(
                    time.monotonic() < deadline,
                    f"a healthy, idle cluster is still half restarted after {STORE_TIMEOUT_S} s: "
                    f"{log_file.read_text()}",
                )
                time.sleep(0.2)
            print(log_file.read_text())  # A refusal keeps the promise.
        finally:
            process.kill()
            process.wait()


run_reproduction(main)
