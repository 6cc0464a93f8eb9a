"""A leader whose disk completes writes only every 20 s never exits, and refuses most writes.

Needs root, a loop device and FENCELINE_ALLOW_FSFREEZE=1, because a killed script leaves its file
system frozen. The control pauses the same coordinator with SIGSTOP instead.
"""

import fcntl
import os
import signal
import sys
import threading
import time
from datetime import UTC, datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from loop_disk import LoopDisk

from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until

SLOW_NODE = "coordinator-1"
PRODUCER_COUNT = 8
STALL_S, STALL_COUNT, INTERVAL_S = 20, 8, 5
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878


def send_batches(cluster: Cluster, index: int, times: list[float], stop: threading.Event) -> None:
    """Appends the time of each acknowledgement to times."""
    path = f"datasets/trades/producers/p{index}"
    token, sequence, body = None, None, None
    while not stop.is_set():
        body = body or f"symbol,event_time,price\nK{index},{datetime.now(UTC).isoformat()},1\n"
        try:
            if token is None:
                session = {"session_id": "s", "repeats": "records", "resume": sequence is not None}
                status, content = cluster.try_request(f"{path}/open", session)
                if status == 200:
                    token = content["fence_token"]
                    sequence = content["next_sequence"] if sequence is None else sequence
                    continue
            else:
                query = f"fence_token={token}&sequence={sequence}"
                status, content = cluster.try_request(f"{path}/batches?{query}", body.encode())
                if status == 200:
                    sequence, body = sequence + 1, None
                    times.append(time.monotonic())
                    continue
                if content["code"] == "STALE_FENCE_TOKEN":
                    token = None
        except OSError:
            pass
        time.sleep(0.2)


def is_catalog_leader(cluster: Cluster) -> bool:
    lines = cluster.run_command("cluster", "status").splitlines()
    return any(line.startswith(SLOW_NODE) and "catalog" in line for line in lines)


def allow_writes_briefly(disk: LoopDisk) -> None:
    descriptor = os.open(disk.mount_point, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, FITHAW, 0)
        time.sleep(0.005)
        fcntl.ioctl(descriptor, FIFREEZE, 0)
    finally:
        os.close(descriptor)


def main() -> None:
    if os.environ.get("FENCELINE_ALLOW_FSFREEZE") != "1":
        raise RuntimeError("FENCELINE_ALLOW_FSFREEZE=1 is not set")
    with (
        Cluster("--workers=1", "--gate-shards=1", is_started=False) as cluster,
        LoopDisk(cluster, SLOW_NODE) as disk,
    ):
        disk.link_data_directory()
        cluster.start_nodes()
        wait_until(lambda: is_catalog_leader(cluster), 90, f"{SLOW_NODE} leads the catalog")
        if IS_CONTROL:
            cluster.signal_nodes(signal.SIGSTOP, SLOW_NODE)
        else:
            disk.block_writes()
        start, times, stop = time.monotonic(), [], threading.Event()
        for index in range(PRODUCER_COUNT):
            arguments = (cluster, index, times, stop)
            threading.Thread(target=send_batches, args=arguments, daemon=True).start()
        for _ in range(STALL_COUNT):
            time.sleep(STALL_S)
            if not IS_CONTROL:
                allow_writes_briefly(disk)
        stop.set()
        indexes = [int(value - start) // INTERVAL_S for value in times]
        counts = [indexes.count(index) for index in range(STALL_S * STALL_COUNT // INTERVAL_S)]
        print(f"acknowledgements per {INTERVAL_S} s:", counts)
        outage_s = INTERVAL_S * counts[-90 // INTERVAL_S :].count(0)
        check_promise(
            outage_s < 40,
            f"with 2 of 3 coordinators healthy, no batch was acknowledged in {outage_s} of the last"
            f" 90 s; {SLOW_NODE} is running: {bool(cluster.get_process_id(SLOW_NODE))}",
        )


run_reproduction(main)
