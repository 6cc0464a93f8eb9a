"""A stream of published windows that survives the loss of gateways."""

import io
import json
import time
from collections.abc import Generator, Iterator
from dataclasses import dataclass, field
from datetime import datetime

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
_TIMESTAMP = pa.timestamp("ns", "UTC")


@dataclass(frozen=True)
class Window(Rows):
    """One published window, possibly without rows. `values` has one list for each output."""

    window_end: datetime
    as_of: datetime
    content_hash: str
    keys: list[str] = field(repr=False)
    values: dict[str, list[float | None]] = field(repr=False)

    def to_arrow(self) -> pa.Table:
        row_count = len(self.keys)
        return pa.table(
            {
                "window_end": pa.repeat(pa.scalar(self.window_end, _TIMESTAMP), row_count),
                "as_of": pa.repeat(pa.scalar(self.as_of, _TIMESTAMP), row_count),
                "key": pa.array(self.keys, pa.string()),
            }
            | {name: pa.array(column, pa.float64()) for name, column in self.values.items()}
        )


def open_subscription(transport: Transport, source: str, query: Json) -> Iterator[Window]:
    """Connect now, so that errors and the starting point do not wait for the first iteration."""
    events = _receive_with_resume(transport, source, query)
    next(events)
    return (_parse_window(event["window"]) for event in events)


def _receive_with_resume(
    transport: Transport, source: str, query: Json
) -> Generator[Json, None, None]:
    """Yield the first start event and then each window event once."""
    resume_deadline: float | None = None
    while True:
        try:
            for event in _receive_events(transport, source, query):
                if "error" in event:
                    raise create_error(event["error"])
                if "end" in event:
                    return
                if "window" in event:
                    query = query | {"after": event["window"]["window_end"]}
                    yield event
                elif "start" in event:
                    if resume_deadline is not None:
                        continue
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
    """Yield one connection's events, and raise when it ends."""
    path = build_path("results", source, "subscription")
    reason = "it ended early"
    with transport.open_stream(Request(path, query, None, _SILENCE_TIMEOUT_SECONDS)) as response:
        line = bytearray()
        try:
            for chunk in response.stream():
                for piece in io.BytesIO(chunk):
                    line += piece
                    if piece.endswith(b"\n"):
                        yield json.loads(line)
                        line.clear()
        except HTTPError as error:
            reason = str(error)
    raise UnavailableError("UNAVAILABLE", f"The subscription's connection broke: {reason}")


def _parse_window(fields: Json) -> Window:
    return Window(
        datetime.fromisoformat(fields["window_end"]),
        datetime.fromisoformat(fields["as_of"]),
        fields["content_hash"],
        fields["keys"],
        fields["values"],
    )
