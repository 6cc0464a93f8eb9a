"""Another user's later run makes the download of an alias fail. The control leaves no gap."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

SIGNAL = "flow signal\ninput prices\nbar 1d\noutput score = last(prices.price)\n"
BACKTEST = 'input "alice:signal@production" as signal\nbar 1d\noutput weight = last(signal.score)\n'
PRICES = "symbol,event_time,price\n" + "".join(
    f"A,2024-01-{day:02}T00:00:00Z,{day}\n" for day in range(1, 31)
)


def main() -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster:
        cluster.send_request("datasets/prices/import?known_delay=0s", PRICES.encode())
        cluster.run_command("snapshot", "seal")
        alice, bob = (
            cluster.send_request("users", {"name": name, "roles": ["analyst"]})["token"]
            for name in ("alice", "bob")
        )
        cluster.send_request(
            "runs",
            {"flow": {"text": SIGNAL}, "to": "2024-01-10", "wait_millis": 30_000},
            token=alice,
        )
        cluster.run_command("flow", "alias", "alice:signal@1", "production")
        cluster.run_command("results", "get", "alice:signal@production")
        start_date = "2024-01-10" if IS_CONTROL else "2024-01-20"
        cluster.send_request(
            "runs",
            {"flow": {"text": BACKTEST}, "from": start_date, "wait_millis": 30_000},
            token=bob,
        )
        result = cluster.try_command("results", "get", "alice:signal@production")
        check_promise(
            result.returncode == 0,
            f"after bob's backtest, a consumer's download fails: {result.stderr}",
        )


run_reproduction(main)
