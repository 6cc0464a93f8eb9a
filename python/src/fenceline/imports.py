"""Uploads history. The options are the import flags of docs/import.md."""

import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from datetime import datetime, time
from pathlib import Path
from typing import Any, Literal, TypedDict

from fenceline.encoding import Json, Time, build_path, encode_json, list_names
from fenceline.errors import InvalidRequestError
from fenceline.transport import Request, Transport

_CHUNK_BYTE_COUNT = 1 << 20
_IMPORT_TIMEOUT_SECONDS = 3_600
_LIST_OPTIONS = {"key", "columns", "null_values", "column_names", "skip_prefixes"}
_TIME_COLUMN_OPTIONS = {"event_time", "known_time"}
_REQUEST_OPTIONS = {
    "known_delay",
    "repeats",
    "ties",
    "overlap",
    "missing_columns",
    "backfill",
    "sparse",
    "private",
    "stop_streams",
    "spec",
}


Repeats = Literal["revisions", "records"]


class ReadOptions(TypedDict, total=False):
    """How columns become record versions."""

    format: Literal["csv", "jsonl", "parquet", "arrow"]
    key: str | Sequence[str]
    key_from_filename: bool
    key_separator: str
    event_time: str | Sequence[str]
    known_time: str | Sequence[str]
    record_id: str
    deleted: str
    columns: Sequence[str]
    types: dict[str, Literal["float64", "int64", "boolean", "string"]]
    time_unit: Literal["s", "ms", "us", "ns"]
    time_format: str
    timezone: str
    delimiter: str
    encoding: str
    decimal_comma: bool
    thousands_separator: str
    null_values: Sequence[str]
    column_null_values: Mapping[str, str | Sequence[str]]
    column_names: Sequence[str]
    header_rows: int
    footer_rows: int
    skip_prefixes: str | Sequence[str]
    period: Literal["start", "end"]
    event_time_shift: str
    session_close: str


class ImportOptions(ReadOptions, total=False):
    """Adds the rules on known time and repeats."""

    known_time_unit: Literal["s", "ms", "us", "ns"]
    known_time_format: str
    known_time_of_day: str
    known_at: Time
    known_time_from_filename: str
    known_delay: str
    repeats: Repeats
    ties: Literal["last"]
    overlap: Literal["skip", "keep"]
    missing_columns: Literal["keep", "null"]
    backfill: bool
    sparse: bool
    private: bool
    stop_streams: bool
    spec: str


def encode_read_options(options: Mapping[str, Any]) -> Json:
    return {name: _encode_option(name, value) for name, value in options.items()}


def _encode_option(name: str, value: Any) -> Any:
    if name in _TIME_COLUMN_OPTIONS and value is not None:
        return ",".join(list_names(value))
    if name == "column_null_values" and value is not None:
        return {column: list_names(markers) for column, markers in value.items()}
    return list_names(value) if name in _LIST_OPTIONS else value


def _check_known_at(options: Mapping[str, object]) -> None:
    known_at = options.get("known_at")
    if (
        isinstance(known_at, datetime)
        and known_at.tzinfo is None
        and known_at.time() == time.min
        and options.get("known_time_of_day") is None
    ):
        raise InvalidRequestError(
            "INVALID_ARGUMENT",
            f"known_at={known_at} is a midnight without a time zone, which is how a data frame"
            ' holds a date. Pass known_at.date(), or known_time_of_day="00:00" for midnight',
        )


def upload_history(
    transport: Transport,
    dataset: str,
    create_body: Callable[[], Iterable[bytes]],
    query: Json,
    options: Mapping[str, object],
) -> Json:
    _check_known_at(options)
    read_options = encode_read_options(options)
    rules = {name: read_options.pop(name) for name in _REQUEST_OPTIONS & read_options.keys()}
    rules["is_private"] = rules.pop("private", None)
    path = build_path("datasets", dataset, "import")
    full_query = query | rules | {"options": read_options}
    # An upload may wait long for a write, so a small request first leaves a dead gateway.
    transport.fetch_json(Request(build_path("ping")))
    result = transport.fetch_json(Request(path, full_query, create_body, _IMPORT_TIMEOUT_SECONDS))
    for note in result["notes"]:
        warnings.warn(note, stacklevel=3)
    return result


def encode_bundle(files: Sequence[Path]) -> Iterator[bytes]:
    """Yield each file's header line and bytes."""
    for file in files:
        try:
            yield from _encode_bundle_entry(file)
        except OSError as error:
            # The HTTP layer would report an OSError as a broken connection.
            message = f"Cannot read {file}: {error.strerror}"
            raise InvalidRequestError("INVALID_ARGUMENT", message) from None


def _encode_bundle_entry(file: Path) -> Iterator[bytes]:
    byte_count = file.stat().st_size
    with file.open("rb") as stream:
        yield (encode_json({"name": str(file), "byte_count": byte_count}) + "\n").encode()
        while chunk := stream.read(min(_CHUNK_BYTE_COUNT, byte_count - stream.tell())):
            yield chunk
        if stream.tell() != byte_count or stream.read(1):
            raise InvalidRequestError("INVALID_INPUT", f"{file} changed during its upload")
