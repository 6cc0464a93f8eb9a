"""A Java producer's callback deadlocks in flush(). The control uses thenRunAsync."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

SOURCE_FILE = Path(__file__).with_name("FlushingCallback.java")


def main() -> None:
    with Cluster("--workers", 1) as cluster:
        java = Path(f"/proc/{cluster.get_process_id('gateway-1')}/exe").readlink()
        command = [java, "-Xmx300m", "-cp", "target/launcher/cli/*", SOURCE_FILE, str(IS_CONTROL)]
        output = subprocess.check_output(command, env=cluster.environment, text=True, timeout=120)
        check_promise("timeout" not in output, output)


run_reproduction(main)
