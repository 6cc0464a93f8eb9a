"""Quoted prices in an export's layout, and integers after an unknown marker, become strings.

The control states the column's type.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

OPTIONS = ("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1)
TIMES = "2024-01-0{0}T10:00:00Z,2024-01-0{0}T10:00:00Z"
DELIVERIES = {
    "quoted": [f'symbol,event_time,known_time,record_id,deleted,x\nA,{TIMES},0,false,"9.5"\n'],
    "marker": [f"symbol,event_time,known_time,x\nA,{TIMES},{cell}\n" for cell in ("withheld", 47)],
}
FLAGS = ["--type", "x=float64", "--null-value", "withheld"] if IS_CONTROL else []


def main() -> None:
    with Cluster(*OPTIONS) as cluster:
        misread_names = []
        for name, texts in DELIVERIES.items():
            results = [
                cluster.try_command(
                    "import", name, cluster.write_file("rows.csv", text.format(day)), *FLAGS
                )
                for day, text in enumerate(texts, 2)
            ]
            if results[-1].returncode == 0 and "x: string" in results[-1].stderr:
                misread_names.append(name)
        check_promise(not misread_names, f"the numbers of {misread_names} are stored as strings")


run_reproduction(main)
