"""An ONNX file of opset 12 that ends with Squeeze is refused. The control has the same model in
opset 13.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

MODEL_FILE = Path(__file__).resolve().parent / ("opset13.onnx" if IS_CONTROL else "opset12.onnx")
FLOW = (
    "input prices\ninput ranker\nbar 1d\noutput score = predict(ranker, [last(prices.a), "
    "last(prices.b)])\n"
)
PRICES = b"symbol,event_time,known_time,a,b\nA,2024-02-02T00:00:00Z,2024-02-02T00:00:00Z,3,4\n"


def main() -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster:
        result = cluster.try_command(
            "model", "add", "ranker", MODEL_FILE, "--known-time", "2024-02-01"
        )
        if (
            result.returncode
            and "opset" in result.stderr.replace(MODEL_FILE.name, "")
            and not IS_CONTROL
        ):
            return  # A refusal that names the remedy.
        check_promise(
            result.returncode == 0,
            f"a linear layer and a Squeeze of its last axis are refused: {result.stderr}",
        )
        cluster.send_request("datasets/prices/import", PRICES)
        cluster.run_command("snapshot", "seal", "--frontier", "2024-02-02")
        run_id = cluster.run_command("run", cluster.write_file("score.flow", FLOW)).strip()
        score = float(cluster.run_command("results", "get", run_id).split(",")[-1])
        check_promise(score == 2.5, f"the score is {score} instead of 2 * 3 - 4 + 0.5")


run_reproduction(main)
