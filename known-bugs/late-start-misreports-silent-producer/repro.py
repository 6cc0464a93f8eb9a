"""Producer `first` is active and then silent, and `second` the reverse. A stream then catches up
from the start.
"""

import sys
import time
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import quote

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

FLOW = "flow volume\ninput trades\nbar 1s\ndelay 500ms\noutput size = sum(trades.size)\n"
PHASE_DURATION_S = 12


def send_rows(cluster: Cluster, producer_id: str, duration_s: float) -> list[datetime]:
    """Sends about five batches a second, and returns their known times."""
    path = f"datasets/trades/producers/{producer_id}"
    session = cluster.send_request(
        f"{path}/open", {"session_id": str(time.time()), "repeats": "records"}
    )
    known_times = []
    deadline = time.monotonic() + duration_s
    while not known_times or time.monotonic() < deadline:
        body = f"symbol,event_time,size\n{producer_id},{datetime.now(UTC).isoformat()},1\n".encode()
        sequence = session["next_sequence"] + len(known_times)
        query = f"fence_token={session['fence_token']}&sequence={sequence}"
        known_times.append(
            datetime.fromisoformat(
                cluster.send_request(f"{path}/batches?{query}", body)["known_time"]
            )
        )
        time.sleep(0.2)
    return known_times


def main() -> None:
    with Cluster("--coordinators", 1, "--stores", 1, "--gate-shards", 1) as cluster:
        start_time = send_rows(cluster, "second", 0)[0]
        submission = {"flow": {"text": FLOW}, "mode": "live", "from": start_time.isoformat()}
        if IS_CONTROL:
            run_id = cluster.send_request("runs", submission)["run_id"]
            wait_until(
                lambda: cluster.send_request(f"runs/{run_id}")["published_window_count"],
                60,
                "first window",
            )
        known_times = send_rows(cluster, "first", PHASE_DURATION_S)
        window_end = known_times[-12].replace(microsecond=0)
        send_rows(cluster, "second", PHASE_DURATION_S)
        if not IS_CONTROL:
            run_id = cluster.send_request("runs", submission)["run_id"]

        def is_published() -> bool:
            published_through = cluster.send_request(f"runs/{run_id}")["published_through"]
            return (
                bool(published_through) and datetime.fromisoformat(published_through) >= window_end
            )

        wait_until(is_published, 90, f"window {window_end}")
        explanation = cluster.send_request(
            f"results/{run_id}/explain?key=first&window_end={quote(window_end.isoformat())}"
        )
        silence_s = min(
            (window_end - each).total_seconds() for each in known_times if each <= window_end
        )
        assert silence_s < 4, f"producer 'first' stalled for {silence_s} s"
        print("silent_producers:", explanation["silent_producers"])
        check_promise(
            "first" not in explanation["silent_producers"],
            f"window {window_end} has silent_producers={explanation['silent_producers']}, "
            "although 'first' committed "
            f"a batch {silence_s:.1f} s before its end. Only 'second' was silent then",
        )


run_reproduction(main)
