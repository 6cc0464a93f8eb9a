"""Accepted on-seal runs fill their shard's limit of definitions, so the batch runs that they need
are refused for ever.
"""

import sys
import time
from datetime import date, timedelta
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import contextlib

from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

FLOW = "input prices\ncalendar weekdays\nbar 1d\nparam k = 0\noutput x = last(prices.price) + k\n"
MAX_RUN_COUNT = (
    80 if IS_CONTROL else 200
)  # About 110 fit one shard. With the default 8 shards, about 900 do.


def main() -> None:
    with Cluster("--gate-shards", 1) as cluster:

        def deliver_day(day: str) -> None:
            table = f"symbol,event_time,known_time,price\nA,{day}T15:00:00Z,{day}T15:00:00Z,1\n"
            cluster.send_request(f"datasets/prices/import?file_name={day}.csv", table.encode())
            cluster.send_request("snapshots", {"frontier": f"{day}T23:00:00Z"})

        def list_runs() -> list[dict]:
            return [cluster.send_request(f"runs/{run_id}") for run_id in run_ids]

        days = (date(1962, 1, 1) + timedelta(index) for index in range(25_000))
        sessions = "".join(
            f"{day}T14:30:00Z,{day}T21:00:00Z\n" for day in days if day.weekday() < 5
        )
        cluster.send_request("calendars/weekdays", f"open,close\n{sessions}".encode())
        token = cluster.send_request("users", {"name": "alice", "roles": ["analyst"]})["token"]
        deliver_day("2024-01-02")
        run_ids = []
        for k in range(MAX_RUN_COUNT):
            body = {
                "flow": {"text": FLOW},
                "params": {"k": k},
                "on_seal": True,
                "from": "2024-01-03",
            }
            status, answer = cluster.try_request("runs", body, token=token)
            if status >= 300:
                print("refused:", answer["message"])
                break
            run_ids.append(answer["run_id"])
        deliver_day("2024-01-03")
        with contextlib.suppress(TimeoutError):
            wait_until(
                lambda: (
                    time.sleep(1)
                    or all(run["published_window_count"] or run["error"] for run in list_runs())
                ),
                60,
                "windows",
            )
        stuck_runs = [
            run for run in list_runs() if not run["published_window_count"] and not run["error"]
        ]
        print(
            f"{len(stuck_runs)} of {len(run_ids)} accepted runs have neither a window nor an error"
        )
        print("warnings:", cluster.send_request("cluster")["warnings"])
        check_promise(
            not stuck_runs,
            "60 s after the seal: "
            f"{[(run['state'], run['wait_reason']) for run in stuck_runs[:1]]}",
        )


run_reproduction(main)
