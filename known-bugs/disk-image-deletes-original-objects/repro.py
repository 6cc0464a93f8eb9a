"""An image with the original's paths, inodes and host deletes its objects.

The control has its own prefix.
"""

import contextlib
import re
import shutil
import sys
from datetime import UTC, datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until
from minio_server import start_minio


def main() -> None:
    with (
        start_minio() as minio,
        Cluster("--workers", 1, "--gate-shards", 1, *minio.list_cluster_options()) as cluster,
    ):

        def list_keys() -> set[str]:
            listing = minio.send_request("GET", "bucket").decode()
            return set(re.findall("<Key>([^<]*pack1)</Key>", listing))

        for day in (1, 2, 3):
            rows = f"symbol,event_time,price\nA,{datetime.now(UTC).isoformat()},{day}\n"
            cluster.run_command("feed", "send", "prices", "-", "--repeats", "records", input=rows)
        cluster.run_command("snapshot", "seal", "prices")
        expected = cluster.run_command("dataset", "export", "prices")
        wait_until(list_keys, 60, "first object")
        wait_until(
            lambda: (
                not any(
                    node["metrics"].get("blob_count")
                    for node in cluster.send_request("cluster")["nodes"]
                )
            ),
            90,
            "move",
        )
        cluster.run_command("cluster", "down", "--dir", cluster.cluster_directory)
        original_keys = list_keys()

        saved_directory = cluster.cluster_directory.with_name("saved")
        shutil.copytree(
            cluster.cluster_directory, saved_directory, ignore=shutil.ignore_patterns("*.pid")
        )
        if IS_CONTROL:
            for key in original_keys:
                minio.send_request(
                    "PUT", f"bucket/copy/{key}", minio.send_request("GET", f"bucket/{key}")
                )
            settings_file = cluster.cluster_directory / "object-store.json"
            settings_file.write_text(
                settings_file.read_text().replace("s3://bucket", "s3://bucket/copy")
            )
        if (
            cluster.try_command(
                "cluster", "up", "--dir", cluster.cluster_directory, "--s3-endpoint", minio.endpoint
            ).returncode
            == 0
        ):
            print(cluster.try_command("dataset", "compact", "prices"))
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: original_keys - list_keys(), 70, "deletion of an object")
        cluster.try_command("cluster", "down", "--dir", cluster.cluster_directory)
        deleted_keys = original_keys - list_keys()

        for path in list(cluster.cluster_directory.glob("nodes/*/*")):
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()
        shutil.copytree(saved_directory, cluster.cluster_directory, dirs_exist_ok=True)
        start = cluster.try_command("cluster", "up", "--dir", cluster.cluster_directory)
        check_promise(
            not deleted_keys,
            f"{len(deleted_keys)} objects were deleted; the original gives: {start.stderr[-600:]}",
        )
        result = cluster.try_command("dataset", "export", "prices")
        check_promise(
            result.stdout == expected, f"the original's export gives: {result.stderr[:400]}"
        )


run_reproduction(main)
