"""A stream of published windows that survives the loss of gateways."""

import base64
import io
import json
import math
import os
import struct
import time
import warnings
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from functools import cached_property

import pyarrow as pa
from urllib3.exceptions import HTTPError

from fenceline.encoding import Json, build_path
from fenceline.errors import UnavailableError, create_error
from fenceline.frames import Rows
from fenceline.transport import Request, Transport

# The gateway sends a heartbeat after each second of silence.
_SILENCE_TIMEOUT_SECONDS = 3
_RESUME_TIMEOUT_SECONDS = 300
_RESUME_BACKOFF_SECONDS = 0.1
_FIRST_OUTPUT_INDEX = 3
_MAX_READ_BYTE_COUNT = 1 << 20
_CONNECTED: Json = {}


@dataclass(frozen=True)
class Window(Rows):
    """One published window, possibly without rows.

    In a subscription to an alias, `source` is the flow version that published it.
    """

    window_end: datetime
    as_of: datetime
    content_hash: str
    source: str | None
    _table: pa.Table = field(repr=False)

    @property
    def age(self) -> timedelta:
        """The time since `as_of`, by this machine's clock."""
        return datetime.now(UTC) - self.as_of

    @cached_property
    def keys(self) -> list[str]:
        return list(self._table["key"].to_pylist())

    @cached_property
    def values(self) -> dict[str, list[float | None]]:
        """Each output's value for each key."""
        names = self._table.column_names[_FIRST_OUTPUT_INDEX:]
        return {name: _list_values(self._table[name]) for name in names}

    def to_arrow(self) -> pa.Table:
        return self._table


def open_subscription(
    transport: Transport, source: str, query: Json, is_closed: Callable[[], bool] = lambda: False
) -> Iterator[Window]:
    """Connect now, so that errors and the starting point do not wait for the first iteration.

    The iterator ends at the first event or heartbeat after `is_closed` has become true.
    """
    events = _receive_with_resume(transport, source, query | {"row_format": "arrow"}, is_closed)
    schema = pa.ipc.open_stream(base64.b64decode(next(events)["data"])).schema
    return _warn_of_moves(source, (_parse_window(event, schema) for event in events))


def _warn_of_moves(alias: str, windows: Iterator[Window]) -> Iterator[Window]:
    version = None
    for window in windows:
        if version not in (None, window.source):
            message = f"{alias} is {window.source} from the window that ends at {window.window_end}"
            warnings.warn(message, stacklevel=2)
        version = window.source
        yield window


def _receive_with_resume(
    transport: Transport, source: str, query: Json, is_closed: Callable[[], bool]
) -> Generator[Json, None, None]:
    """Yield the first start event and then each window event once."""
    resume_deadline: float | None = None
    has_started = False
    while not is_closed():
        try:
            for event in _receive_events(transport, source, query):
                if event is _CONNECTED:
                    # The transport has its own failover, which ends at a response's headers.
                    resume_deadline = resume_deadline or time.monotonic() + _RESUME_TIMEOUT_SECONDS
                    continue
                if "error" in event:
                    raise create_error(event["error"])
                if "end" in event or is_closed():
                    return
                if "window" in event:
                    query = query | {"after": event["window"]["window_end"]}
                    yield event
                elif "start" in event:
                    if has_started:
                        continue
                    has_started = True
                    source = event["start"]["source"]
                    query = query | {"after": event["start"]["after"]}
                    yield event
                resume_deadline = time.monotonic() + _RESUME_TIMEOUT_SECONDS
        except UnavailableError:
            if resume_deadline is None or time.monotonic() > resume_deadline:
                raise
        transport.select_next_gateway()
        time.sleep(_RESUME_BACKOFF_SECONDS)


def _receive_events(transport: Transport, source: str, query: Json) -> Iterator[Json]:
    """Yield `_CONNECTED` and one connection's events, and raise when it ends."""
    path = build_path("results", source, "subscription")
    reason = "it ended early"
    process_id = os.getpid()  # A forked process must resume on a connection of its own.
    with transport.open_stream(Request(path, query, None, _SILENCE_TIMEOUT_SECONDS)) as response:
        yield _CONNECTED
        line = bytearray()
        try:
            # `stream` waits for the end of an HTTP chunk, which arrives only with the next one.
            while os.getpid() == process_id and (chunk := response.read1(_MAX_READ_BYTE_COUNT)):
                for piece in io.BytesIO(chunk):
                    line += piece
                    if piece.endswith(b"\n"):
                        yield json.loads(line)
                        line.clear()
        except HTTPError as error:
            reason = str(error)
    raise UnavailableError("UNAVAILABLE", f"The subscription's connection broke: {reason}")


def _parse_window(event: Json, schema: pa.Schema) -> Window:
    fields = event["window"]
    message = pa.py_buffer(base64.b64decode(event["data"]))
    batches = [pa.ipc.read_record_batch(message, schema)] if fields["row_count"] else []
    return Window(
        datetime.fromisoformat(fields["window_end"]),
        datetime.fromisoformat(fields["as_of"]),
        fields["content_hash"],
        fields.get("source"),
        pa.Table.from_batches(batches, schema),
    )


def _list_values(column: pa.ChunkedArray) -> list[float | None]:
    """Equal to `to_pylist`, which is slower because it creates an Arrow scalar for each row."""
    array = column.fill_null(math.nan).combine_chunks()
    numbers = struct.unpack_from(f"{len(array)}d", array.buffers()[1])
    return (
        [None if math.isnan(number) else number for number in numbers]
        if column.null_count
        else list(numbers)
    )
