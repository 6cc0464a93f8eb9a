"""An unrelated dataset that lags by a day costs a run its newest window. The control is timely."""

import csv
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

HEADER = "symbol,event_time,known_time,x\n"
FLOW = "input prices\ninput splits\nbar 1d\noutput x = last(prices.x) / adjustment_factor(splits.x)"


def format_rows(last_day: int) -> str:
    return HEADER + "".join(
        f"A,2024-01-0{day}T16:00Z,2024-01-0{day}T16:00Z,{day}\n" for day in range(2, last_day + 1)
    )


def main() -> None:
    with Cluster("--coordinators", 1, "--stores", 1, "--gate-shards", 1, "--workers", 1) as cluster:
        for dataset, text, *flags in [
            ("prices", format_rows(5)),
            ("news", format_rows(5 if IS_CONTROL else 4)),
            ("splits", HEADER + "A,2020-01-01T00:00Z,2020-01-01T00:00Z,1\n", "--sparse"),
        ]:
            cluster.run_command("import", dataset, cluster.write_file("rows.csv", text), *flags)
        cluster.run_command("snapshot", "seal")
        run_id = cluster.run_command("run", cluster.write_file("adjusted.flow", FLOW)).strip()
        rows = list(csv.DictReader(cluster.run_command("results", "get", run_id).splitlines()))
        last_end = rows[-1]["window_end"]
        check_promise(
            last_end.startswith("2024-01-05"),
            f"prices are sealed through January 5, but the last window ends at {last_end}",
        )


run_reproduction(main)
