from datetime import UTC, date, datetime, time

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from fenceline import InvalidRequestError
from fenceline.frames import Rows, convert_to_table
from fenceline.producer import _encode_batches, _parse_time_ceiling


class OrderRows(Rows):
    def to_arrow(self) -> pa.Table:
        return pa.table({"size": [1, 2], "order_id": [2**60 + 1, None], "price": [1.5, None]})


def test_to_pandas_keeps_integers_beside_nulls() -> None:
    frame = OrderRows().to_pandas()

    assert int(frame["order_id"][0]) == 2**60 + 1
    assert frame["order_id"].isna().tolist() == [False, True]
    assert list(map(str, frame.dtypes)) == ["int64", "Int64", "float64"]


@pytest.mark.parametrize(
    "expression",
    [
        pl.col("text"),
        pl.col("text").cast(pl.Binary),
        pl.col("text").cast(pl.Categorical),
        pl.col("text").cast(pl.Enum([f"{index:040}" for index in range(10_000)])),
        pl.struct("text"),
        pl.struct(pl.col("text").cast(pl.Categorical)),
        pl.concat_list("text"),
    ],
)
def test_slice_of_polars_frame_encodes_only_its_rows(expression: pl.Expr) -> None:
    frame = pl.DataFrame({"text": [f"{index:040}" for index in range(10_000)]}).select(expression)

    encoded = b"".join(_encode_batches(convert_to_table(frame).slice(5, 1)))

    assert pa.ipc.open_stream(encoded).read_all().to_pylist() == frame[5].to_dicts()
    assert len(encoded) < 2_000


def test_slice_of_pandas_category_encodes_only_its_rows() -> None:
    frame = pd.DataFrame({"text": [f"{index:040}" for index in range(10_000)]}, dtype="category")
    frame.loc[6, "text"] = None

    encoded = b"".join(_encode_batches(convert_to_table(frame[5:7])))

    assert pa.ipc.open_stream(encoded).read_all()["text"].to_pylist() == [f"{5:040}", None]
    assert len(encoded) < 4_000


@pytest.mark.parametrize(("fraction", "expected"), [("", 0), (".000001", 1), (".000001001", 2)])
def test_last_known_time_is_rounded_up(fraction: str, expected: int) -> None:
    assert _parse_time_ceiling(f"2024-01-02T10:00:00{fraction}Z").microsecond == expected


TICK_TIME = pd.Timestamp("2024-01-02T14:30:00.000000100Z")


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ([TICK_TIME, None], [TICK_TIME, None]),
        ([TICK_TIME.tz_convert("Asia/Tokyo"), TICK_TIME], [TICK_TIME, TICK_TIME]),
        ([TICK_TIME.tz_localize(None)], [TICK_TIME.tz_localize(None)]),
        ([date(2024, 1, 1), date(2024, 1, 2)], [date(2024, 1, 1), date(2024, 1, 2)]),
        ([date(2024, 1, 1), TICK_TIME], ["2024-01-01", TICK_TIME.isoformat()]),
        ([time(9, tzinfo=UTC), None], ["09:00:00+00:00", None]),
    ],
)
def test_object_times_are_unchanged(values: list[object], expected: list[object]) -> None:
    column = pd.Series(values, dtype=object)
    for frame in ({"time": values}, {"time": iter(values)}, pd.DataFrame({"time": column})):
        assert convert_to_table(frame)["time"].to_pylist() == expected


def test_number_among_times_is_refused() -> None:
    with pytest.raises(InvalidRequestError, match="'time' mixes times with the int 1704153600"):
        convert_to_table({"time": [datetime(2024, 1, 1, tzinfo=UTC), 1_704_153_600]})


def test_dict_of_dicts_is_refused() -> None:
    with pytest.raises(TypeError, match="'price' is a dict"):
        convert_to_table(pd.DataFrame({"price": [10.5, 11.5]}).to_dict())


@pytest.mark.parametrize("unit", ["D", "ns"])
def test_nat_in_a_masked_array_is_null(unit):
    times = np.array(["2024-01-02", "NaT", "2024-01-03"], f"datetime64[{unit}]")

    table = convert_to_table({"time": np.ma.array(times, mask=[False, False, True])})

    assert table["time"].is_null().to_pylist() == [False, True, True]
