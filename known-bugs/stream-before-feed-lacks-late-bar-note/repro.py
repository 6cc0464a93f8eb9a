"""A stream that starts before its feed publishes empty windows without a note, although every
record misses its bar. The control starts the feed first.
"""

import sys
import time
from datetime import UTC, datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

FLOW = "flow close\ninput ticks\nbar 2s\noutput close = last(ticks.price)\n"
PRODUCER_PATH = "datasets/ticks/producers/vendor"
BAR_COUNT = 10


def send_late_records(cluster: Cluster, bar_count: int) -> None:
    """Sends each bar's record 0.5 s after the bar's end."""
    for _ in range(bar_count):
        body = {"session_id": "session", "repeats": "records"}
        producer = cluster.send_request(f"{PRODUCER_PATH}/open", body)
        now = time.time()
        bar_end = (now // 2 + 1) * 2
        time.sleep(bar_end + 0.5 - now)
        event_time = datetime.fromtimestamp(bar_end, UTC).isoformat()
        rows = f"symbol,event_time,price\nA,{event_time},1.5\n"
        query = f"fence_token={producer['fence_token']}&sequence={producer['next_sequence']}"
        cluster.send_request(f"{PRODUCER_PATH}/batches?{query}", rows.encode())


def main() -> None:
    with Cluster("--workers", 1, "--gate-shards", 1) as cluster:
        send_late_records(cluster, BAR_COUNT if IS_CONTROL else 1)  # Creates the dataset.
        result = cluster.try_command("live", "start", cluster.write_file("close.flow", FLOW))
        if "delay" in result.stderr:
            print(result.stderr)  # A refusal or a note is correct.
            return
        assert result.returncode == 0, result.stderr
        run_id = result.stdout.strip()
        send_late_records(cluster, BAR_COUNT)
        wait_until(
            lambda: cluster.send_request(f"runs/{run_id}")["published_window_count"] >= BAR_COUNT,
            60,
            f"{BAR_COUNT} published windows",
        )
        run = cluster.send_request(f"runs/{run_id}")
        rows = cluster.run_command("results", "get", run_id).splitlines()[1:]
        check_promise(
            rows or run.get("notes") or run.get("error"),
            f"the stream published {run['published_window_count']} empty windows without a note",
        )


run_reproduction(main)
