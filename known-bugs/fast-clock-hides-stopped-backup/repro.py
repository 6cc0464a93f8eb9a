"""After the backup host's clock was once an hour fast, a dead continuous backup has the age 0 and
no warning.

The clock is correct again before the follower's last start. The control never changes it.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, LAUNCHER, Cluster, check_promise, run_reproduction, wait_until

PRICES = b"symbol,event_time,known_time,price\nA,2024-01-01T12:00:00Z,2024-01-01T12:00:00Z,1\n"
OUTAGE_S = 65


def follow_cluster(cluster: Cluster, clock_offset_s: int) -> None:
    """Runs a follower until it has completed three backups or has exited, and kills it."""
    environment = dict(os.environ)
    if clock_offset_s:
        environment |= {
            "LD_PRELOAD": subprocess.check_output(
                ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True
            ).strip(),
            "FAKETIME": f"+{clock_offset_s}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "FAKETIME_DISABLE_SHM": "1",
            "NO_FAKE_STAT": "1",
        }
    summary_file = cluster.directory / "backup" / "backup.json"
    command = [
        LAUNCHER,
        "cluster",
        "backup",
        summary_file.parent,
        "--dir",
        cluster.cluster_directory,
        "--follow",
    ]
    process = subprocess.Popen(command, env=environment)
    summaries = set()

    def has_completed() -> bool:
        if summary_file.exists():
            summaries.add(summary_file.read_text())
        return len(summaries) > 3 or process.poll() is not None

    try:
        wait_until(has_completed, 120, "three backups")
    finally:
        process.kill()
        process.wait()


def main() -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster:
        follow_cluster(cluster, 0 if IS_CONTROL else 3600)
        follow_cluster(cluster, 0)
        cluster.send_request("datasets/prices/import", PRICES)
        time.sleep(OUTAGE_S)
        status = cluster.send_request("cluster")
        metrics = [
            line
            for line in cluster.send_request("metrics").decode().splitlines()
            if line.startswith("fenceline_") and "backup" in line
        ]
        check_promise(
            status["backup_age_seconds"] >= OUTAGE_S - 1
            and any("backup" in warning for warning in status["warnings"]),
            f"the backup lacks an import of {OUTAGE_S} s ago, but "
            f"backup_age_seconds={status['backup_age_seconds']} "
            f"warnings={status['warnings']} metrics={metrics}",
        )


run_reproduction(main)
