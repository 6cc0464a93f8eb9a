"""The compiler accepts `latest(...) / (factor * fx)`, which publishes a split as a price move.

The control divides by the factor and by `fx` in turn, which the compiler refuses.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

FLOW = """input prices
input splits
bar 1d
let factor = adjustment_factor(splits.ratio)
let fx = last(prices.fx)
let price = latest(prices.close, 5d) / {divisor}
output change = price / lag(price, 1) - 1
"""
CLOSES = {1: 100, 2: 100, 3: 100, 4: "", 5: 50, 6: 50}
SPLITS = b"symbol,event_time,known_time,ratio\nA,2024-01-03T12:00:00Z,2024-01-01T00:00:00Z,2\n"


def main() -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster:
        rows = "symbol,event_time,known_time,close,fx\n" + "".join(
            f"A,2024-01-0{day}T00:00:00Z,2024-01-0{day}T00:00:00Z,{close},1\n"
            for day, close in CLOSES.items()
        )
        cluster.send_request("datasets/prices/import", rows.encode())
        cluster.send_request("datasets/splits/import", SPLITS)
        cluster.send_request("snapshots", {"frontier": "2024-01-06T00:00:00Z"})
        text = FLOW.format(divisor="factor / fx" if IS_CONTROL else "(factor * fx)")
        status, run = cluster.try_request("runs", {"flow": {"text": text}, "wait_millis": 30000})
        if status != 200:
            assert run["code"] == "COMPILE_ERROR", run
            return
        lines = cluster.send_request(f"results/{run['run_id']}").decode().splitlines()[1:]
        changes = [float(line.split(",")[-1]) for line in lines]
        check_promise(not any(changes), f"the flow publishes {changes} for a constant price")


run_reproduction(main)
