"""Downloads a result's rows in each format of docs/http.md and docs/parquet.md."""

import csv
import io
import json
import struct
from collections.abc import Iterator, Sequence
from typing import Any

import pyarrow
import pyarrow.parquet

from history_check.record import Api, parse_time

TABLE_FORMATS = ["csv", "jsonl", "arrow", "parquet", "packed"]
PACKED_CODING = "packed-windows"
RANGE_COUNT = 3


def download_windows(
    api: Api, source: str, table_format: str, **query: Any
) -> dict[int, tuple[int, list[list[Any]]]]:
    """Returns the as-of time and the rows [key, value, ...] by the end of each window with rows."""
    if table_format == "url":
        rows = decode_rows(fetch_parquet_file(api, source, **query), "parquet")
    else:
        is_packed = table_format == "packed"
        table_format = "arrow" if is_packed else table_format
        response = api.send_request(
            f"results/{source}",
            format=table_format,
            headers={"Accept-Encoding": PACKED_CODING} if is_packed else None,
            timeout=40,
            **query,
        )
        rows = (
            list(decode_packed_rows(response.content))
            if response.content_coding == PACKED_CODING
            else decode_rows(response.content, table_format)
        )
    windows: dict[int, tuple[int, list[list[Any]]]] = {}
    for window_end, as_of, *row in rows:
        windows.setdefault(window_end, (as_of, []))[1].append(row)
    return windows


def fetch_parquet_file(api: Api, source: str, **query: Any) -> bytes:
    """Joins byte ranges that can come from different gateways."""
    file = api.fetch_json(f"results/{source}/parquet-url", timeout=40, **query)
    size = -(-file["byte_count"] // RANGE_COUNT)
    return b"".join(
        api.send_request(
            file["path"].removeprefix("/v1/"),
            headers={"Range": f"bytes={start}-{min(start + size, file['byte_count']) - 1}"},
            timeout=40,
        ).content
        for start in range(0, file["byte_count"], size)
    )


def decode_packed_rows(content: bytes) -> Iterator[list[Any]]:
    stream, payload = io.BytesIO(content), b""

    def read_numbers(code: str, count: int = 1) -> tuple[Any, ...]:
        layout = struct.Struct(f"<{count}{code}")
        return layout.unpack(stream.read(layout.size))

    def read_texts(count: int) -> list[str]:
        return [stream.read(read_numbers("H")[0]).decode() for _ in range(count)]

    while byte_count := read_numbers("i")[0]:
        payload += stream.read(byte_count)
    stream = io.BytesIO(payload)
    column_names = read_texts(read_numbers("i")[0])
    while stream.tell() < len(payload):
        times = read_numbers("q", 2)
        if (count := read_numbers("i")[0]) >= 0:
            keys = read_texts(count)
        if (count := read_numbers("i")[0]) >= 0:
            indexes = read_numbers("H", count)
        columns = [read_numbers("d", len(indexes)) for _ in column_names]
        for index, *values in zip(indexes, *columns, strict=True):
            yield [*times, keys[index], *(None if value != value else value for value in values)]


def decode_rows(content: bytes, table_format: str) -> Sequence[Sequence[Any]]:
    """Returns [window_end, as_of, key, value, ...] for each row."""
    if table_format in ("arrow", "parquet"):
        table = (
            pyarrow.ipc.open_stream(content).read_all()
            if table_format == "arrow"
            else pyarrow.parquet.ParquetFile(io.BytesIO(content)).read(use_threads=False)
        )
        columns = [
            column.cast(pyarrow.timestamp("ns", "UTC")).cast("int64") if index < 2 else column
            for index, column in enumerate(table.columns)
        ]
        return list(zip(*(column.to_pylist() for column in columns), strict=False))
    if table_format == "jsonl":
        rows = [list(json.loads(line).values()) for line in content.splitlines()]
    else:
        rows = [
            [*row[:3], *(float(value) if value else None for value in row[3:])]
            for row in list(csv.reader(content.decode().splitlines()))[1:]
        ]
    return [[parse_time(row[0]), parse_time(row[1]), *row[2:]] for row in rows]
