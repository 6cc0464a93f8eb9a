"""`--null-value` does not match a Parquet uint64 above the int64 range. The control's marker is
within that range.
"""

import csv
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction


def main() -> None:
    marker = 2**62 if IS_CONTROL else 2**64 - 1
    with Cluster("--workers=1", "--gate-shards=1") as cluster:
        file = cluster.directory / "definitions.parquet"
        columns = {
            "symbol": ["ACME", "BOLT"],
            "ts": [1704186000011000000] * 2,
            "expiration": pa.array([marker, 7], pa.uint64()),
        }
        pq.write_table(pa.table(columns), file)
        result = cluster.try_command(
            "import",
            "definitions",
            file,
            "--event-time",
            "ts",
            "--time-unit",
            "ns",
            "--known-delay",
            "0s",
            "--null-value",
            marker,
        )
        check_promise(
            result.returncode == 0,
            f"the import with --null-value {marker} is refused: {result.stderr[-300:]}",
        )
        cluster.run_command("snapshot", "seal", "definitions")
        rows = csv.DictReader(cluster.run_command("dataset", "export", "definitions").splitlines())
        values = {row["symbol"]: row["expiration"] for row in rows}
        check_promise(
            values == {"ACME": "", "BOLT": "7"}, f"expiration is {values}, expected a null and 7"
        )


run_reproduction(main)
