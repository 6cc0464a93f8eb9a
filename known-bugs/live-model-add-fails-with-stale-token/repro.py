"""`model add --live` while the only store is paused for 12 s, which is within the client's 30 s of
retries.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

MODEL = (
    "tree\nversion=v4\nnum_class=1\nmax_feature_idx=0\nobjective=regression\n\nTree=0\n"
    "num_leaves=1\nsplit_feature=\n"
    "threshold=\ndecision_type=\nleft_child=\nright_child=\nleaf_value=1\n\nend of trees\n"
)


def main() -> None:
    with Cluster("--workers", 1, "--coordinators", 1, "--stores", 1, "--gateways", 1) as cluster:
        options = ["--known-time", "2024-01-01"] if IS_CONTROL else ["--live"]
        model_file = cluster.write_file("model.txt", MODEL)
        cluster.signal_nodes(signal.SIGSTOP, "store-1")
        with ThreadPoolExecutor(1) as executor:
            command = executor.submit(
                cluster.try_command, "model", "add", "ranker", model_file, *options, timeout_s=90
            )
            wait_until(
                lambda: cluster.send_request("audit?action=model")["changes"],
                60,
                "arrival of the request",
            )
            time.sleep(12)
            cluster.signal_nodes(signal.SIGCONT, "store-1")
            result = command.result()
        print(result.returncode, result.stdout, result.stderr)
        check_promise(
            "STALE_FENCE_TOKEN" not in result.stderr,
            f"exit code {result.returncode}: {result.stderr}",
        )
        assert result.returncode == 0, result.stderr


run_reproduction(main)
