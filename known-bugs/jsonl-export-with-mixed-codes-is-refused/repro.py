"""Imports the JSON Lines export of a column of codes. The control exports Parquet."""

import sys

sys.path.insert(0, "known-bugs")
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction


def main() -> None:
    with Cluster() as cluster:
        rows = "".join(
            f'A,2024-01-02T10:00:0{index}Z,"{code}"\n' for index, code in enumerate(["4", "I", "7"])
        )
        file = cluster.write_file("trades.csv", "symbol,event_time,condition\n" + rows)
        cluster.run_command("import", "trades", file, "--known-delay", "0s")
        cluster.run_command("snapshot", "seal")
        export = cluster.directory / ("export.parquet" if IS_CONTROL else "export.jsonl")
        cluster.run_command("dataset", "export", "trades", "-o", export)
        result = cluster.try_command("import", "copy", export)
        check_promise(result.returncode == 0, f"the export is refused: {result.stderr}")


run_reproduction(main)
