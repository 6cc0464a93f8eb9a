"""One sweep whose members differ in cost forms several bursts, so its owner's next run gets 429."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

KEY_COUNT = 8000
SWEPT_FLOW = (
    "input d\nbar 1m\nparam n = 3\nparam k = 1\noutput x = cs_sum(ts_median(last(d.price) + k, "
    "n))\n"
)
SMALL_FLOW = "input d\nbar 1d\noutput x = last(d.price)\n"
# The control has as many members and more work, but they all have one size.
GRID = {"n": [249, 250] if IS_CONTROL else [3, 250], "k": list(range(1, 41))}


def main() -> None:
    with Cluster() as cluster:
        times = ["2015-01-01T00:00:00Z", "2025-01-01T00:00:00Z"]
        rows = "".join(f"K{key},{each},{each},1.5\n" for each in times for key in range(KEY_COUNT))
        cluster.send_request(
            "datasets/d/import?file_name=a.csv",
            f"symbol,event_time,known_time,price\n{rows}".encode(),
        )
        cluster.send_request("snapshots", {})
        token = cluster.send_request("users", {"name": "alice", "roles": ["analyst"]})[
            "token"
        ]  # Default quotas.
        body = {"run": {"flow": {"text": SWEPT_FLOW}}, "grid": GRID}
        print(
            len(cluster.send_request("sweeps", body, token=token, timeout_s=120)["runs"]),
            "runs in one sweep",
        )
        time.sleep(1)
        status, answer = cluster.try_request(
            "runs", {"flow": {"text": SMALL_FLOW}, "to": "2015-01-02"}, token=token
        )
        print(status, answer.get("message") or answer["state"])
        check_promise(
            status < 300,
            f"after one sweep, its owner's run of two windows got HTTP {status}: {answer}",
        )


run_reproduction(main)
