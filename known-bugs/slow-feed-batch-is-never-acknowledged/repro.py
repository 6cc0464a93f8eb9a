"""A batch whose check takes over 4 s is stored, but no repeat of it is ever acknowledged.

The history has 400 MB, in a healthy bucket that sends 50 MB/s on each connection. The trigger is
that a frame of 40 late rows omits a column, so that the gateway compares it with the history. The
control sends all columns.
"""

import socket
import sys
import threading
import time
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import numpy as np
import pyarrow as pa

import fenceline
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until
from minio_server import start_minio

DAY_COUNT = 40
ROWS_PER_DAY = 62_500
COLUMN_NAMES = [f"factor_{index}" for index in range(20)]
BYTES_PER_SECOND = 50e6
START = datetime(2024, 1, 1, tzinfo=UTC)


def start_proxy(port: int, is_limited: threading.Event) -> str:
    """Forwards to port, and returns the proxy's URL. Once is_limited is set, responses have
    BYTES_PER_SECOND.
    """
    listener = socket.create_server(("127.0.0.1", 0))

    def forward_bytes(source: socket.socket, destination: socket.socket, is_response: bool) -> None:
        next_send_time = 0.0
        try:
            while chunk := source.recv(1 << 20):
                if is_response and is_limited.is_set():
                    next_send_time = (
                        max(next_send_time, time.monotonic() - 0.02) + len(chunk) / BYTES_PER_SECOND
                    )
                    time.sleep(max(0, next_send_time - time.monotonic()))
                destination.sendall(chunk)
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            source.close()
            destination.close()

    def accept_connections() -> None:
        while True:
            client, _ = listener.accept()
            server = socket.create_connection(("127.0.0.1", port))
            for arguments in ((client, server, False), (server, client, True)):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def create_day(day: int) -> dict:
    rows = np.arange(ROWS_PER_DAY)
    times = pa.array(
        int(START.timestamp()) + day * 86_400 + 40_000 + rows // 100, pa.timestamp("s", "UTC")
    )
    generator = np.random.default_rng(day)
    columns = {
        "symbol": [f"K{row % 100}" for row in rows],
        "event_time": times,
        "known_time": times,
        "record_id": rows,
    }
    return columns | {name: generator.normal(size=ROWS_PER_DAY) for name in COLUMN_NAMES}


def main() -> None:
    is_limited = threading.Event()
    with start_minio() as minio:
        endpoint = start_proxy(int(minio.endpoint.rpartition(":")[2]), is_limited)
        options = replace(minio, endpoint=endpoint).list_cluster_options()
        with Cluster(
            "--coordinators", 1, "--stores", 1, "--workers", 1, "--gate-shards", 1, *options
        ) as cluster:
            client = fenceline.connect(cluster.config_file)
            client.import_frame(
                "factors", pa.concat_tables(pa.table(create_day(day)) for day in range(DAY_COUNT))
            )
            wait_until(
                lambda: (
                    not any(
                        node["metrics"].get("blob_count")
                        for node in cluster.send_request("cluster")["nodes"]
                    )
                ),
                150,
                "the move of the history to the bucket",
            )
            is_limited.set()

            # Over HTTP, without the clients' timeout, such a batch succeeds in a few seconds.
            path = "datasets/factors/producers/probe"
            fence_token = cluster.send_request(f"{path}/open", {"session_id": "probe"})[
                "fence_token"
            ]
            rows = "".join(
                f"PROBE,{(START + timedelta(days=day, seconds=40_300)).isoformat()},1,1.5\n"
                for day in range(DAY_COUNT)
            )
            start_time = time.monotonic()
            status, _ = cluster.try_request(
                f"{path}/batches?fence_token={fence_token}&sequence=0",
                f"symbol,event_time,record_id,factor_1\n{rows}".encode(),
            )
            print(
                f"an HTTP batch that omits columns has the status {status} after "
                f"{time.monotonic() - start_time:.1f} s"
            )

            # A new key gets one row on each day, so no row revises a record.
            frame = {
                "symbol": ["NEW"] * DAY_COUNT,
                "event_time": [
                    START + timedelta(days=day, seconds=40_300) for day in range(DAY_COUNT)
                ],
                "record_id": [1] * DAY_COUNT,
            } | {
                name: [1.5] * DAY_COUNT
                for name in (COLUMN_NAMES if IS_CONTROL else COLUMN_NAMES[1:])
            }
            producer = client.open_producer("factors", "vendor")
            start_time = time.monotonic()
            for attempt in (lambda: producer.append_frame(frame), producer.flush):
                try:
                    attempt()
                    print(f"acknowledged after {time.monotonic() - start_time:.1f} s")
                    return
                except fenceline.UnavailableError as error:
                    print(f"after {time.monotonic() - start_time:.0f} s: {error}", flush=True)
                except fenceline.InvalidRequestError as error:
                    print(f"refused: {error}")
                    return
            elapsed_seconds = time.monotonic() - start_time
            is_limited.clear()
            row_count = client.read_history("factors", "NEW").to_arrow().num_rows
            check_promise(
                False,
                f"append_frame and flush failed for {elapsed_seconds:.0f} s with every node and "
                "the bucket up, "
                f"while the dataset has {row_count} of the frame's {DAY_COUNT} rows",
            )


run_reproduction(main)
