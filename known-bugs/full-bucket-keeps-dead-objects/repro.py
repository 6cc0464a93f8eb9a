"""A bucket at its quota keeps its dead objects, because a deletion first needs a PUT of the owner
marker. The control sets no quota.
"""

import json
import os
import re
import subprocess
import sys
from datetime import UTC, datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until
from minio_server import start_minio


def main() -> None:
    os.environ["MINIO_SCANNER_SPEED"] = (
        "fastest"  # The scanner measures the usage that a quota limits.
    )
    options = ("--coordinators", 1, "--workers", 1, "--gate-shards", 1)
    with start_minio() as minio, Cluster(*options, *minio.list_cluster_options()) as cluster:

        def list_sizes() -> dict[str, int]:
            listing = minio.send_request("GET", "bucket").decode()
            return {
                key: int(size)
                for key, size in re.findall(r"<Key>([^<]*pack1)</Key>.*?<Size>(\d+)", listing)
            }

        def is_bucket_full() -> bool:
            try:
                minio.send_request("PUT", "bucket/probe", b"x")
            except subprocess.CalledProcessError:
                return True
            return False

        for price in range(4):
            rows = f"symbol,event_time,price\nA,{datetime.now(UTC).isoformat()},{price}\n"
            cluster.run_command("feed", "send", "prices", "-", "--repeats", "records", input=rows)
        wait_until(
            lambda: (
                list_sizes()
                and not any(
                    node["metrics"].get("blob_count")
                    for node in cluster.send_request("cluster")["nodes"]
                )
            ),
            90,
            "move",
        )
        sizes = list_sizes()
        if not IS_CONTROL:
            quota = {"quota": sum(sizes.values()), "size": sum(sizes.values()), "quotatype": "hard"}
            minio.send_request(
                "PUT", "minio/admin/v3/set-bucket-quota?bucket=bucket", json.dumps(quota).encode()
            )
            wait_until(is_bucket_full, 120, "enforcement of the quota")
        cluster.run_command("dataset", "compact", "prices")
        try:
            wait_until(lambda: sizes.keys() - list_sizes().keys(), 90, "deletion of an object")
        except TimeoutError:
            logs = "".join(
                file.read_text() for file in cluster.cluster_directory.glob("logs/store-*.log")
            )
            error = re.findall(r'PUT of s3://bucket/owners[^"\\]*', logs)[:1]
            check_promise(
                False, f"no dead object was deleted within 90 s of the compaction: {error}"
            )


run_reproduction(main)
