"""Of three coordinators, one is down and another restarts. The two that run serve nothing."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until


def main() -> None:
    with Cluster("--workers", 1, "--stores", 1, "--gate-shards", 1) as cluster:
        cluster.kill_nodes("coordinator-1")
        if not IS_CONTROL:
            cluster.kill_nodes("coordinator-2")
            cluster.start_coordinator("coordinator-2")
        results = (cluster.try_command("dataset", "list", timeout_s=15) for _ in range(3))
        is_served = any(result.returncode == 0 for result in results)
        wait_until(lambda: cluster.get_process_id("coordinator-2"), 1, "coordinator-2 runs")
        check_promise(is_served, "two of three coordinators run, and no request is served")


run_reproduction(main)
