"""sessions_left_in_month() counts the closures of Hurricane Sandy as known on 1 October 2012.

The calendar is added as it was scheduled, and `calendar update` then loads the actual sessions.
The control records the two closures with `calendar close`.
"""

import csv
import sys
from datetime import date, timedelta
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

FLOW = """input prices
calendar EXCHANGE
bar 1d
output close = last(prices.close)
output left = sessions_left_in_month()
"""
PRICES = b"symbol,event_time,known_time,close\nA,2012-10-01T20:00:00Z,2012-10-01T20:00:00Z,1.5\n"
DATES = [day for index in range(61) if (day := date(2012, 10, 1) + timedelta(index)).weekday() < 5]
CLOSED_DATES = [date(2012, 10, 29), date(2012, 10, 30)]
SCHEDULED_COUNT = 22


def format_sessions(dates: list[date]) -> str:
    return "open,close\n" + "".join(f"{day}T13:30:00Z,{day}T20:00:00Z\n" for day in dates)


def main() -> None:
    with Cluster("--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1) as cluster:
        cluster.run_command(
            "calendar",
            "add",
            "EXCHANGE",
            cluster.write_file("scheduled.csv", format_sessions(DATES)),
        )
        if IS_CONTROL:
            for day in CLOSED_DATES:
                cluster.run_command("calendar", "close", "EXCHANGE", day)
        else:
            file = cluster.write_file(
                "actual.csv", format_sessions([day for day in DATES if day not in CLOSED_DATES])
            )
            cluster.run_command("calendar", "update", "EXCHANGE", file)
        cluster.send_request("datasets/prices/import", PRICES)
        cluster.send_request("snapshots", {"datasets": ["prices"]})
        run_id = cluster.run_command("run", cluster.write_file("month.flow", FLOW)).strip()
        (row,) = csv.DictReader(cluster.run_command("results", "get", run_id).splitlines())
        check_promise(
            float(row["left"]) == SCHEDULED_COUNT,
            f"as of 1 October, {row['left']} sessions are left instead of {SCHEDULED_COUNT}",
        )


run_reproduction(main)
