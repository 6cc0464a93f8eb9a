"""A transferred model of over 25,000 nodes still counts toward its former owner's stored bytes.

The control's model has 25,000 nodes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path("known-bugs").absolute()))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

TREE = (
    "Tree=0\nsplit_feature=\nthreshold=\ndecision_type=\nleft_child=\nright_child=\nleaf_value=1\n"
)
TREES = TREE * (25_000 if IS_CONTROL else 25_001)
MODEL = f"tree\nnum_class=1\nmax_feature_idx=0\nobjective=regression\n{TREES}end of trees\n"


def main() -> None:
    with Cluster("--workers=1", "--gate-shards=1") as cluster:
        token = cluster.send_request("users", {"name": "alice", "roles": ["analyst"]})["token"]
        cluster.send_request("users", {"name": "dave", "roles": ["analyst"]})
        cluster.send_request("models/ranker?known_time=2024-01-10", MODEL.encode(), token=token)
        cluster.run_command("dataset", "update", "ranker", "--owner=dave")
        usage = {
            row["name"]: row["dataset_bytes"] for row in cluster.send_request("usage")["users"]
        }
        check_promise(not usage.get("alice"), f"alice owns nothing, but dataset_bytes={usage}")


run_reproduction(main)
