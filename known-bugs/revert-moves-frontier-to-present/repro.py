"""A revert to a snapshot that was sealed under a stream moves the frontier to the present.

No stream runs at the revert. The control seals that snapshot just after the stream has ended.
"""

import csv
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path("known-bugs").absolute()))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

LIVE_FLOW = """flow gap
input ticks
input rates
bar 1s
delay 1s
output gap = last(ticks.rate) - latest(rates.rate, 1h)
"""
BATCH_FLOW = "flow fx\ninput rates\nbar 1s\ndelay 0s\noutput rate = last(rates.rate)\n"


def get_current_time() -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def write_rate(cluster: Cluster, known_time: str, rate: float) -> Path:
    text = f"symbol,event_time,known_time,rate\nEUR,{known_time},{known_time},{rate}\n"
    return cluster.write_file("rates.csv", text)


def main() -> None:
    with Cluster("--workers=1", "--gate-shards=1") as cluster:
        file = write_rate(cluster, get_current_time(), 1.09)
        cluster.run_command("import", "rates", file)
        cluster.run_command("feed", "send", "ticks", file, "--repeats=records")
        run_id = cluster.run_command("live", "start", cluster.write_file("gap.flow", LIVE_FLOW))
        good_snapshot = cluster.run_command("snapshot", "seal", "rates").strip()
        cluster.run_command("live", "stop", run_id.strip())
        wait_until(lambda: not cluster.send_request("datasets/rates")["is_live"], 60, "the release")
        if IS_CONTROL:
            good_snapshot = cluster.run_command("snapshot", "seal", "rates").strip()

        # As in guides/undoing-a-mistake.md.
        time.sleep(2)
        delivery_time = get_current_time()
        cluster.run_command("import", "rates", write_rate(cluster, delivery_time, 110))
        cluster.run_command("snapshot", "seal", "rates")
        time.sleep(2)
        reverted_snapshot = cluster.run_command("dataset", "revert", "rates", "--to", good_snapshot)
        frontiers = [
            cluster.send_request(f"snapshots/{snapshot_id}")["datasets"][0]["frontier"]
            for snapshot_id in (good_snapshot, reverted_snapshot.strip())
        ]
        cluster.run_command("import", "rates", write_rate(cluster, delivery_time, 1.1))
        cluster.run_command("snapshot", "seal", "rates")
        run_id = cluster.run_command("run", cluster.write_file("fx.flow", BATCH_FLOW))
        text = cluster.run_command("results", "get", run_id.strip())
        rates = [float(row["rate"]) for row in csv.DictReader(text.splitlines())]
        check_promise(
            frontiers[0] == frontiers[1] and rates == [1.09, 1.1],
            f"the target and the revert have frontiers={frontiers}, and the backtest has "
            f"rates={rates}, expected [1.09, 1.1]",
        )


run_reproduction(main)
