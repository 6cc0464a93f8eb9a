"""A known date that pandas' to_json writes as an epoch number is known at the start of its day."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import Cluster, check_promise, run_reproduction

# The value for 2008-09-01, released during 2008-10-03.
ROW = '{"symbol":"A","event_time":1220227200000,"known_time":1222992000000,"value":1.5}\n'


def main() -> None:
    with Cluster() as cluster:
        file = cluster.write_file("vintages.jsonl", ROW)
        result = cluster.try_command("import", "vintages", file, "--time-unit", "ms")
        check_promise(
            result.returncode != 0, "the release date was accepted without --known-time-of-day"
        )


run_reproduction(main)
