"""The stream of an analyst opens a dataset, which that role may neither open nor close."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

SECTORS = b"symbol,event_time,known_time,weight\nA,2024-01-02T12:00:00Z,2024-01-02T12:00:00Z,1\n"
FLOW = (
    "input sectors\ninput ticks\nbar 1s\ndelay 0s\noutput x = latest(ticks.bid, 1d) * "
    "latest(sectors.weight, 9000d)\n"
)


def main() -> None:
    with Cluster() as cluster:
        roles = ["analyst", "producer"] if IS_CONTROL else ["analyst"]
        alice = cluster.send_request("users", {"name": "alice", "roles": roles})["token"]
        ticks = cluster.write_file("ticks.csv", "symbol,event_time,bid\nA,2024-01-02T00:00:00Z,1\n")
        cluster.run_command("feed", "send", "ticks", ticks, "--repeats", "records")
        cluster.send_request("datasets/sectors/import?file_name=sectors.csv", SECTORS, token=alice)

        status, stream = cluster.try_request(
            "runs", {"flow": {"text": FLOW}, "mode": "live"}, token=alice
        )
        if status == 403:
            return
        assert status == 200, stream
        cluster.send_request(f"runs/{stream['run_id']}/stop", {}, token=alice)
        status, error = cluster.try_request("datasets/sectors/close", {}, token=alice)
        check_promise(
            not cluster.send_request("datasets/sectors")["is_live"],
            f"alice has roles={roles}. Her stream opened her dataset, and closing it gives HTTP "
            f"{status}: {error}",
        )


run_reproduction(main)
