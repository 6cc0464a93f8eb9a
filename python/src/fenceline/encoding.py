"""Converts arguments to their HTTP form."""

import json
from collections.abc import Mapping, Sequence
from datetime import date, timedelta
from typing import Any, TypeAlias
from urllib.parse import quote, urlencode

from fenceline.errors import InvalidRequestError

Json: TypeAlias = dict[str, Any]

Time: TypeAlias = str | date
"""ISO-8601 text, a date (midnight UTC) or a datetime with a time zone."""


def build_path(*segments: str) -> str:
    """Return the API path with these segments, each escaped."""
    for segment in segments:
        if segment in ("", ".", ".."):  # Each would name another endpoint.
            raise InvalidRequestError("INVALID_ARGUMENT", f"{segment!r} is not a valid name or id")
    return "/v1/" + "/".join(quote(segment, safe="") for segment in segments)


def encode_json(value: object) -> str:
    return json.dumps(value, default=_format_time, allow_nan=False)


def encode_query(fields: Mapping[str, object]) -> str:
    """Omit None, repeat a list's parameter, and write a nested object as JSON."""
    return urlencode(
        [
            (name, _format_query_value(element))
            for name, value in fields.items()
            for element in (value if isinstance(value, list) else [value])
            if element is not None
        ]
    )


def format_duration(duration: timedelta | None) -> str | None:
    return None if duration is None else f"PT{duration.total_seconds():.0f}S"


def list_names(names: str | Sequence[str]) -> list[str]:
    """Accept one name where several are allowed."""
    return [names] if isinstance(names, str) else list(names)


def _format_query_value(value: object) -> str:
    if isinstance(value, str):
        return value
    return _format_time(value) if isinstance(value, date) else encode_json(value)


def _format_time(value: object) -> str:
    if not isinstance(value, date):
        raise TypeError(f"Unsupported argument {value!r} of type {type(value).__name__}")
    return value.isoformat()
