"""Converts columns of Python time objects, which Arrow coerces to the type of the first value."""

from collections.abc import Iterable
from datetime import date, datetime, time

import pyarrow as pa

from fenceline.errors import InvalidRequestError


def convert_object_times(
    name: str, objects: Iterable[object], inferred: pa.ChunkedArray
) -> pa.Array | pa.ChunkedArray:
    """Return `inferred`, Arrow's conversion of `objects`, or an exact replacement.

    Values that share no Arrow type become ISO-8601 text, which the gateway reads as in a CSV file.
    """
    validity = inferred.is_valid().to_pylist()
    values = [
        value if is_valid else None for value, is_valid in zip(objects, validity, strict=True)
    ]
    times = [value for value in values if isinstance(value, date | time)]
    if not times:  # NumPy's scalars, whose unit Arrow checks.
        return inferred
    if len(times) != sum(validity):
        other = next(value for value in values if not isinstance(value, date | time | None))
        message = f"Column '{name}' mixes times with the {type(other).__name__} {other!r}"
        raise InvalidRequestError("INVALID_INPUT", f"{message}. Convert it to one type")
    kinds = {(isinstance(value, datetime), _has_zone(value)) for value in times}
    if len(kinds) > 1 or (isinstance(times[0], time) and _has_zone(times[0])):
        texts = [value.isoformat() if isinstance(value, date | time) else None for value in values]
        return pa.array(texts, pa.large_string())
    if any(getattr(value, "nanosecond", 0) for value in times):
        return pa.array(values, pa.timestamp("ns", inferred.type.tz))
    return inferred


def _has_zone(value: date | time) -> bool:
    return getattr(value, "tzinfo", None) is not None
