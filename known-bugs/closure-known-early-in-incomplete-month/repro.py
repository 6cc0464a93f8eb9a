"""In a calendar's incomplete last month, sessions know a closure that was recorded after them.
The control extends the calendar before the closure.
"""

import csv
import sys
from datetime import date, timedelta
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

DATES = [date(2024, 1, 1) + timedelta(days=index) for index in range(70)]
SESSIONS = [f"{day}T08:00:00Z,{day}T16:30:00Z\n" for day in DATES]
INITIAL_SESSION_COUNT = DATES.index(date(2024, 2, 21))
PRICES = "symbol,event_time,close\nA,2024-02-01T16:30:00Z,1\n"
FLOW = """input prices
calendar DESK
bar 1d
output close = last(prices.close)
output left = sessions_left_in_month()
"""
EXPECTED_SESSION_COUNT = 28


def main() -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster:

        def write_sessions(sessions: list[str]) -> Path:
            return cluster.write_file("sessions.csv", "open,close\n" + "".join(sessions))

        cluster.run_command(
            "calendar", "add", "DESK", write_sessions(SESSIONS[:INITIAL_SESSION_COUNT])
        )
        changes = [
            ("close", "DESK", "2024-02-15"),
            ("update", "DESK", str(write_sessions(SESSIONS[INITIAL_SESSION_COUNT:]))),
        ]
        for change in reversed(changes) if IS_CONTROL else changes:
            cluster.run_command("calendar", *change)
        cluster.send_request("datasets/prices/import?known_delay=0s", PRICES.encode())
        cluster.run_command("snapshot", "seal")
        run_id = cluster.run_command("run", cluster.write_file("left.flow", FLOW)).strip()
        row = next(csv.DictReader(cluster.run_command("results", "get", run_id).splitlines()))
        check_promise(
            float(row["left"]) == EXPECTED_SESSION_COUNT,
            f"expected left={EXPECTED_SESSION_COUNT} before the closure was recorded: {row}",
        )


run_reproduction(main)
