"""An import assigns the id after the user's greatest, so the user's next record replaces that row.

The control's next id is 1005.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

TIME = "2024-01-02T21:00:00Z"


def main() -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster:

        def import_row(columns: str, values: str, *flags: str) -> None:
            file = cluster.write_file(
                "rows.csv", f"symbol,event_time,{columns}\nA,{TIME},{values}\n"
            )
            cluster.run_command("import", "trades", file, *flags)

        import_row("known_time,record_id,size", "2024-01-03T00:00:00Z,1003,100")
        import_row("known_time,size", "2024-01-04T00:00:00Z,7", "--repeats", "records")
        import_row(
            "known_time,record_id,size", f"2024-01-05T00:00:00Z,{1005 if IS_CONTROL else 1004},100"
        )
        cluster.run_command("snapshot", "seal")
        records = cluster.run_command(
            "dataset", "read", "trades", "--as-of", "2024-01-05"
        ).splitlines()[1:]
        check_promise(len(records) == 3, f"expected 3 separate records, got {records}")


run_reproduction(main)
