"""While one continuous backup runs, another one can be dead for any time without a warning.

The control has only the follower that is killed.
"""

import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, LAUNCHER, Cluster, check_promise, run_reproduction, wait_until

OUTAGE_S = 65


def main() -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster, ExitStack() as stack:

        def start_follower(name: str) -> subprocess.Popen[bytes]:
            """Returns once it has completed three backups, or has been refused."""
            summary_file = cluster.directory / name / "backup.json"
            process = subprocess.Popen(
                [
                    LAUNCHER,
                    "cluster",
                    "backup",
                    summary_file.parent,
                    "--dir",
                    cluster.cluster_directory,
                    "--follow",
                ]
            )
            stack.callback(process.wait)
            stack.callback(process.kill)
            summaries = set()

            def has_completed() -> bool:
                if summary_file.exists():
                    summaries.add(summary_file.read_text())
                return len(summaries) > 3 or process.poll() is not None

            wait_until(has_completed, 120, f"three backups into {name}")
            return process

        remote_follower = start_follower("remote")
        if not IS_CONTROL:
            start_follower("local")
        remote_follower.kill()
        time.sleep(OUTAGE_S)
        status = cluster.send_request("cluster")
        metrics = [
            line
            for line in cluster.send_request("metrics").decode().splitlines()
            if line.startswith("fenceline_") and "backup" in line
        ]
        check_promise(
            any("backup" in warning for warning in status["warnings"]),
            f"a continuous backup is {OUTAGE_S} s behind, but warnings={status['warnings']} "
            f"metrics={metrics}",
        )


run_reproduction(main)
