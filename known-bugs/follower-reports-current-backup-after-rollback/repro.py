"""After all volumes are rolled back, a running follower copies nothing, but reports a current
backup.

The follower is paused during the rollback, so that the result does not depend on the length of the
outage: without the pause, it needs an outage of under 15 s. The control restarts the cluster on its
current volumes.
"""

import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, LAUNCHER, Cluster, check_promise, run_reproduction, wait_until

PRICES = b"symbol,event_time,known_time,price\nA,2024-01-01T12:00:00Z,2024-01-01T12:00:00Z,1\n"
WAIT_S = 15


def main() -> None:
    with (
        Cluster("--workers", 1, "--gate-shards", 1) as original,
        Cluster(is_started=False) as restored,
    ):
        directory, backup_directory, image = (
            original.cluster_directory,
            original.directory / "backup",
            original.directory / "image",
        )
        original.send_request("datasets/first/import", PRICES)
        original.run_command("cluster", "down", "--dir", directory)
        subprocess.run(["cp", "-a", directory / "nodes", image], check=True)
        original.start_nodes()
        for index in range(50):
            original.send_request(f"datasets/undone_{index}/import", PRICES)

        follower = subprocess.Popen(
            [LAUNCHER, "cluster", "backup", backup_directory, "--dir", directory, "--follow"]
        )
        try:
            summary_file = backup_directory / "backup.json"
            first_summary = wait_until(
                lambda: summary_file.exists() and summary_file.read_text(), 120, "the first backup"
            )
            wait_until(
                lambda: summary_file.read_text() != first_summary, 120, "the follower's first round"
            )
            time.sleep(0.5)
            follower.send_signal(signal.SIGSTOP)
            original.run_command("cluster", "down", "--dir", directory)
            if not IS_CONTROL:
                shutil.rmtree(directory / "nodes")
                image.rename(directory / "nodes")
            original.start_nodes()
            follower.send_signal(signal.SIGCONT)

            original.send_request("datasets/later/import", PRICES)
            import_time = time.monotonic()
            time.sleep(WAIT_S)
            elapsed_s = time.monotonic() - import_time
            status = original.send_request("cluster")
        finally:
            follower.kill()
            follower.wait()
        if status["backup_age_seconds"] is None or status["backup_age_seconds"] + 1 >= elapsed_s:
            return  # The status does not claim that the backup has the import.
        original.run_command("cluster", "down", "--dir", directory)

        restored.run_command(
            "cluster", "restore", backup_directory, "--dir", restored.cluster_directory
        )
        http_status, content = restored.try_request("datasets/later")
        check_promise(
            http_status == 200,
            f"backup_age_seconds={status['backup_age_seconds']} warnings={status['warnings']}, "
            f"but the backup lacks an import of {elapsed_s:.0f} s before: {content}",
        )


run_reproduction(main)
