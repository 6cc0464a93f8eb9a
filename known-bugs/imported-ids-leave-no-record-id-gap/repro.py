"""Under `records`, imported ids leave no gap, so a user's later id replaces a late row.

The control sends the same ids through a feed.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

TIME = "2024-01-02T21:00:00Z"


def format_trades(*record_ids: int) -> str:
    return "symbol,event_time,record_id,size\n" + "".join(
        f"A,{TIME},{record_id},100\n" for record_id in record_ids
    )


def main() -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster:
        history = cluster.write_file(
            "history.csv", "symbol,event_time,size\nA,2024-01-01T21:00:00Z,1\n"
        )
        cluster.run_command(
            "import", "trades", history, "--known-delay", "0s", "--repeats", "records"
        )
        if IS_CONTROL:
            cluster.run_command("feed", "send", "trades", "-", input=format_trades(1, 2, 3))
        else:
            cluster.run_command(
                "import",
                "trades",
                cluster.write_file("ids.csv", format_trades(1, 2, 3)),
                "--known-delay",
                "0s",
            )
        cluster.run_command(
            "feed", "send", "trades", "-", input=f"symbol,event_time,size\nA,{TIME},7\n"
        )
        cluster.run_command("feed", "send", "trades", "-", input=format_trades(4))
        time.sleep(1)
        frontier = cluster.send_request("snapshots", {"datasets": ["trades"]})["datasets"][0][
            "frontier"
        ]
        content = cluster.send_request(f"datasets/trades/records?as_of={frontier}&format=jsonl")
        records = [(row["record_id"], row["size"]) for row in map(json.loads, content.splitlines())]
        check_promise(
            len(records) == 6, f"expected 6 separate records, got (record_id, size)={records}"
        )


run_reproduction(main)
