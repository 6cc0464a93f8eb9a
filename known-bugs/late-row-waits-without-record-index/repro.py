"""While the bucket is down, a late row stops a feed if no store has its segment's record index."""

import shutil
import sys
from datetime import UTC, datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until
from minio_server import start_minio

HISTORY = "symbol,event_time,known_time,record_id,price,venue\n" + "".join(
    f"A,2024-01-0{day}T12:00:00Z,2024-01-0{day}T12:00:00Z,{day},1.5,X\n" for day in (1, 3)
)


def main() -> None:
    with (
        start_minio() as minio,
        Cluster("--gate-shards", 1, *minio.list_cluster_options()) as cluster,
    ):
        cluster.run_command("import", "trades", cluster.write_file("history.csv", HISTORY))
        wait_until(
            lambda: (
                not any(
                    node["metrics"].get("blob_count")
                    for node in cluster.send_request("cluster")["nodes"]
                )
            ),
            90,
            "move of the segment",
        )
        # A store that replaces another gets none of its record indexes.
        if not IS_CONTROL:
            for directory in cluster.cluster_directory.glob("nodes/store-*/record-indexes"):
                shutil.rmtree(directory)
        minio.process.kill()

        # Neither row revises a record.
        rows = "symbol,event_time,record_id,price\nB,2024-01-02T12:00:00Z,10,2.5\n"
        rows += f"B,{datetime.now(UTC).isoformat()},11,2.5\n"
        result = cluster.try_command(
            "feed", "send", "trades", cluster.write_file("feed.csv", rows), timeout_s=120
        )
        check_promise(result.returncode == 0, f"feed send gives: {result.stderr[:500]}")


run_reproduction(main)
