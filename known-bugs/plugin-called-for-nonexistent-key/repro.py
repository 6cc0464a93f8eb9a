"""A plug-in is called for a key that does not exist, and fails the run.

The control's default value is one that the operator accepts.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from geometric_mean import HEADER, load_inputs
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction


def main() -> None:
    with Cluster("--workers", 1) as cluster:
        load_inputs(cluster, 1)
        flow = (
            HEADER
            + "let price = last(prices.price)\n"
            + f"output ratio = price / ts_geometric_mean(coalesce(price, {int(IS_CONTROL)}), 20)\n"
        )
        result = cluster.try_command(
            "run", cluster.write_file("ratio.flow", flow), "--from", "2024-01-04"
        )
        check_promise(
            result.returncode == 0,
            f"no key lacks a price in the range or its lookback, but: {result.stderr[-200:]}",
        )


run_reproduction(main)
