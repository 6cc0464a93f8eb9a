"""A calendar without a zone accepts a wrong --timezone in which its sessions close after noon of
the next day. The control uses the exchange's time zone.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction

# New York's extended hours, 04:00 to 20:00, end at 14:00 of the next day in Auckland.
SESSIONS = "open,close\n" + "".join(
    f"2024-01-0{day}T09:00:00Z,2024-01-0{day + 1}T01:00:00Z\n" for day in range(2, 6)
)
ROWS = "symbol,event_time,price\nA,2024-01-04,1.5\n"
EXPECTED_CLOSE = "2024-01-05T01:00"
TIME_ZONE = "America/New_York" if IS_CONTROL else "Pacific/Auckland"


def main() -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster:
        cluster.run_command("calendar", "add", "XNAS", cluster.write_file("sessions.csv", SESSIONS))
        file = cluster.write_file("prices.csv", ROWS)
        options = ["--session-close", "XNAS", "--timezone", TIME_ZONE, "--known-delay", "0s"]
        result = cluster.try_command("import", "prices", file, *options)
        if result.returncode and not IS_CONTROL and TIME_ZONE in result.stderr:
            return  # A refusal of the time zone is correct.
        assert result.returncode == 0, result.stderr
        cluster.run_command("snapshot", "seal")
        rows = cluster.run_command("dataset", "export", "prices")
        check_promise(EXPECTED_CLOSE in rows, f"expected event_time={EXPECTED_CLOSE}Z: {rows}")


run_reproduction(main)
