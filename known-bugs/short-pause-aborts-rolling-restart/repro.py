"""A worker is paused for 4 s while `cluster restart` drains it."""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, LAUNCHER, Cluster, check_promise, run_reproduction

PAUSE_DURATION_S = 4


def main() -> None:
    with Cluster("--coordinators", 3, "--stores", 3, "--gate-shards", 1) as cluster:
        command = [LAUNCHER, "cluster", "restart", "--dir", cluster.cluster_directory]
        process = subprocess.Popen(
            command,
            env=cluster.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        lines = []
        try:
            for line in process.stdout:
                lines.append(line.strip())
                if line.startswith("Draining worker-1") and not IS_CONTROL:
                    cluster.signal_nodes(signal.SIGSTOP, "worker-1")
                    time.sleep(PAUSE_DURATION_S)
                    cluster.signal_nodes(signal.SIGCONT, "worker-1")
                if line.startswith("Restarting") and "worker-1" in line:
                    return
            exit_code = process.wait()
        finally:
            process.kill()
            process.wait()
        assert any(line.startswith("Draining worker-1") for line in lines), lines
        check_promise(
            False,
            f"cluster restart exited with {exit_code} before it restarted any worker: {lines[-2:]}",
        )


run_reproduction(main)
