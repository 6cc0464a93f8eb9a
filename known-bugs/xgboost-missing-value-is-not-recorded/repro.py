"""An XGBoost model that was trained with missing=0 scores 0 as an ordinary number."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

# XGBRegressor(missing=0) fits this tree to 0 -> 30, 1 -> 10 and 2 -> 20.
TREE = {
    "left_children": [1, -1, 3, -1, -1],
    "right_children": [2, -1, 4, -1, -1],
    "split_indices": [0] * 5,
    "split_conditions": [2, 10, 4.00001, 20, 30],
    "default_left": [0] * 5,
}
LEARNER = {
    "gradient_booster": {"name": "gbtree", "model": {"trees": [TREE]}},
    "learner_model_param": {"base_score": "0", "num_feature": "1"},
    "objective": {"name": "reg:squarederror"},
}
FLOW = "input rows\ninput ranker\nbar 1d\noutput score = predict(ranker, [last(rows.x)])\n"


def main() -> None:
    value, expected = (2, 20) if IS_CONTROL else (0, 30)
    with Cluster("--coordinators", 1, "--workers", 1, "--stores", 1) as cluster:
        rows = cluster.write_file("rows.csv", f"symbol,event_time,x\nA,2024-01-02T00:00Z,{value}\n")
        model = cluster.write_file("model.json", json.dumps({"learner": LEARNER}))
        cluster.run_command("import", "rows", rows, "--known-delay=0s")
        cluster.run_command("model", "add", "ranker", model, "--known-time", "2023-12-01")
        cluster.run_command("snapshot", "seal", "--frontier", "2024-01-02T12:00Z")
        run_id = cluster.run_command("run", cluster.write_file("score.flow", FLOW)).strip()
        score = float(cluster.run_command("results", "get", run_id).split(",")[-1])
        check_promise(score == expected, f"the score is {score}, and XGBoost's is {expected}")


run_reproduction(main)
