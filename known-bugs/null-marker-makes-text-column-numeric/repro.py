"""A JSON text column with only null markers in its first file refuses later text."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import Cluster, check_promise, run_reproduction


def main() -> None:
    with Cluster() as cluster:
        for index, code in enumerate(["-", "OPEN"]):
            row = {"symbol": "A", "event_time": f"2024-01-02T10:00:0{index}Z", "code": code}
            file = cluster.write_file("rows.jsonl", json.dumps(row) + "\n")
            options = ["--null-value=-", "--known-delay", "0s"]
            result = cluster.try_command("import", "prices", file, *options)
            check_promise(result.returncode == 0, result.stderr)


run_reproduction(main)
