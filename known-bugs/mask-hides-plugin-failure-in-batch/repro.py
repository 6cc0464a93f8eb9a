"""A plug-in throws for a key that the filter drops. The batch run succeeds, but its replay fails.

In the control no key has a volume of 0.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from geometric_mean import HEADER, load_inputs
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction


def main() -> None:
    with Cluster("--workers", 1) as cluster:
        load_inputs(cluster, 1 if IS_CONTROL else 0)
        flow_file = cluster.write_file(
            "mean.flow",
            HEADER + "let volume = last(prices.volume)\n"
            "output mean = ts_geometric_mean(volume, 20)\nfilter volume > 0\n",
        )
        batch = cluster.try_command("run", flow_file)
        replay = cluster.try_command("run", flow_file, "--mode", "replay")
        verification = cluster.try_command("results", "verify", batch.stdout.strip())
        check_promise(
            batch.returncode == replay.returncode,
            f"exit codes: batch {batch.returncode}, verify {verification.returncode}, "
            f"replay {replay.returncode}: {replay.stderr[-200:]}",
        )


run_reproduction(main)
