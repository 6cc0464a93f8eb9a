"""An update moves a morning close, at which the key has a row."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import fenceline
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction


def main() -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster:
        client = fenceline.connect(cluster.config_file)
        sessions = "open,close\n" + "".join(
            f"2024-07-{day:02}T{start}:00Z,2024-07-{day:02}T{end}:00Z\n"
            for day in range(8, 13)
            for start, end in (("09:00", "11:30"), ("12:30", "15:00"))
        )
        client.add_calendar("DESK", cluster.write_file("sessions.csv", sessions))
        if not IS_CONTROL:
            if "--undo" in sys.argv:
                client.close_session("DESK", "2024-07-10")
            else:
                sessions = sessions.replace("10T11:30", "10T12:00")
            client.update_calendar("DESK", cluster.write_file("update.csv", sessions))
        header = "symbol,event_time,record_id,price\n"
        client.import_files(
            "prices",
            cluster.write_file("morning.csv", header + "A,2024-07-10T11:30:00Z,1,100\n"),
            known_delay="0s",
        )
        client.import_files(
            "prices",
            cluster.write_file("daily.csv", header + "A,2024-07-10,2,110\n"),
            known_delay="0s",
            timezone="UTC",
            session_close="DESK",
        )
        times = list(client.read_history("prices", "A").to_pandas().known_time.dt.strftime("%H:%M"))
        check_promise(
            times == ["11:30", "15:00"],
            f"the morning and closing prices are known at {times}, expected 11:30 and 15:00",
        )


run_reproduction(main)
