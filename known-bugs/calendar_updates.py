"""Updates today's session. Valid from 03:00 to 21:00 UTC, on days 2 to 24 of a month."""

import pandas as pd

import fenceline
from harness import Cluster, check_promise

NOW = pd.Timestamp.now("UTC").floor("min")
MINUTE, DAY = pd.Timedelta(minutes=1), pd.Timedelta(days=1)
DAYS = list(pd.date_range(NOW - 60 * DAY, NOW + 60 * DAY))


def format_sessions(
    days: list[pd.Timestamp], offsets: tuple[int, int], current_offsets: tuple[int, int]
) -> str:
    """Offsets are minutes from NOW's time of day. current_offsets apply to today."""
    rows = (
        ",".join(
            (day + offset * MINUTE).isoformat()
            for offset in (current_offsets if day == NOW else offsets)
        )
        for day in days
    )
    return "open,close\n" + "\n".join(rows) + "\n"


def check_update(
    original: str, updated: str, event_times: list[pd.Timestamp], frontier: pd.Timestamp
) -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        client.add_calendar("DESK", cluster.write_file("original.csv", original))
        client.update_calendar("DESK", cluster.write_file("updated.csv", updated))
        frame = pd.DataFrame(
            {"symbol": "A", "event_time": [time.isoformat() for time in event_times], "zero": 0.0}
        )
        client.import_frame("prices", frame, known_delay="0s")
        client.seal_snapshot("prices", frontier=frontier.isoformat())
        flow = "input prices\ncalendar DESK\nbar 30m\n"
        flow += "output remaining = sessions_left_in_month() + last(prices.zero)\n"
        rows = client.run_flow(flow, show_progress=False).to_pandas().dropna()
        expected = [
            sum(day.month == end.month and day.day > end.day for day in DAYS)
            for end in rows.window_end
        ]
        check_promise(
            expected and list(rows.remaining) == expected,
            f"sessions_left_in_month() is {list(rows.remaining)}, expected {expected}",
        )
