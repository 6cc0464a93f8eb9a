"""Write this directory's binary fixtures with other libraries' writers."""

from collections.abc import Callable
from datetime import UTC, date, datetime, time
from decimal import Decimal
from pathlib import Path

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

DIRECTORY = Path(__file__).parent
TIMES = [datetime(2024, 1, 2, 14, 30, second, 250_000, UTC) for second in range(2)]


def build_table(unit: str, times: list[datetime]) -> pa.Table:
    return pa.table(
        {
            "symbol": pa.array(["NA", "0700.Hong Kong é"]).dictionary_encode(),
            "event_time": pa.array(times, pa.timestamp(unit, "Asia/Tokyo")),
            "known_time": [date(2024, 1, 3)] * 2,
            "price": pa.array([Decimal("-2.4307"), None], pa.decimal128(18, 4)),
            "size": pa.array([4_000_000_000, None], pa.uint32()),
            "ratio": pa.array([None, 0.5], pa.float32()),
            "is_open": [None, True],
            "venue": ["null", None],
        }
    )


def build_long_table() -> pa.Table:
    """Return rows with scattered nulls, all-null pages and strings that overflow a dictionary."""
    rows = range(300)

    def list_values(get_value: Callable[[int], object]) -> list[object]:
        return [None if row % 7 == 3 or 100 <= row < 200 else get_value(row) for row in rows]

    times = pa.array([row * 1_000_003 for row in rows], pa.timestamp("us", "UTC"))
    return pa.table(
        {
            "symbol": [f"S{row * row % 41}" for row in rows],
            "event_time": times,
            "known_time": times,
            "deleted": [row % 50 == 0 for row in rows],
            "price": list_values(lambda row: row / 8 - 20),
            "size": pa.array(list_values(lambda row: row // 20 - 3), pa.int32()),
            "ratio": pa.array(list_values(lambda row: -row / 4), pa.float32()),
            "is_open": list_values(lambda row: row % 3 == 0),
            "note": list_values(lambda row: f"é{row}" * (100 if row == 99 else 1)),
        }
    )


def write_page_fixtures() -> None:
    table = build_long_table()
    pl.DataFrame(table).write_ipc(DIRECTORY / "pages.arrow", compression="zstd")
    required_schema = table.schema.set(1, table.schema.field(1).with_nullable(False))
    encodings = {
        "symbol": "DELTA_BYTE_ARRAY",
        "event_time": "DELTA_BINARY_PACKED",
        "price": "BYTE_STREAM_SPLIT",
        "size": "DELTA_BINARY_PACKED",
        "ratio": "BYTE_STREAM_SPLIT",
        "note": "DELTA_LENGTH_BYTE_ARRAY",
    }
    options_by_name: dict[str, dict[str, object]] = {
        "dictionary": {"dictionary_pagesize_limit": 300, "write_page_checksum": True},
        "plain": {"use_dictionary": False, "use_deprecated_int96_timestamps": True},
        "version-2": {"data_page_version": "2.0", "compression": "none"},
        "delta": {
            "data_page_version": "2.0",
            "use_dictionary": False,
            "column_encoding": encodings,
        },
    }
    for name, options in options_by_name.items():
        pq.write_table(
            table.cast(required_schema),
            DIRECTORY / f"pages-{name}.parquet",
            row_group_size=210,
            data_page_size=1,
            write_batch_size=45,
            store_schema=False,
            **options,
        )


def write_decimal_fixtures() -> None:
    table = pa.table(
        {
            "symbol": pa.array([Decimal(12345678)], pa.decimal128(38, 0)),
            "event_time": [Decimal("1476272000.123456789")],
            "known_time": pa.array([date(2016, 10, 16)], pa.date64()),
            "record_id": pa.array([Decimal(2**60 + 1)], pa.decimal128(38, 0)),
            "float_id": [2.0**53],
            "untyped": pa.nulls(1),
        }
    )
    pq.write_table(table, DIRECTORY / "decimals.parquet")
    with pa.ipc.new_file(DIRECTORY / "decimals.arrow", table.schema) as writer:
        writer.write_table(table)


def write_delta_fixture() -> None:
    table = build_table("us", TIMES)
    options = pa.ipc.IpcWriteOptions(emit_dictionary_deltas=True)
    with pa.ipc.new_file(DIRECTORY / "deltas.arrow", table.schema, options=options) as writer:
        writer.write_table(table[:1].set_column(0, "symbol", pa.array(["NA"]).dictionary_encode()))
        writer.write_table(table[1:])


def write_type_fixtures() -> None:
    """Polars reads a UUID as plain bytes, and writes it without a type."""
    frame = pl.DataFrame(build_table("us", TIMES)).with_columns(
        latency=pl.Series([1500, None], dtype=pl.Duration("ms")),
        code=pl.Series([b"ab", None]),
        uuid=pl.Series([bytes(range(240, 256)), None]),
    )
    frame.write_parquet(DIRECTORY / "types.parquet")
    frame.write_ipc(DIRECTORY / "types.arrow")


def write_unusual_type_fixtures() -> None:
    """The last column is `ratio`, whose buffers a reader must find behind the unsupported ones."""
    table = build_table("us", TIMES).select(["symbol", "event_time", "known_time"])
    table = table.append_column("time", pa.array([time(9, 30, 0, 250_000), None], pa.time32("ms")))
    table = table.append_column("fine_time", pa.array([time(0, 0, 0, 1), None], pa.time64("us")))
    pq.write_table(table, DIRECTORY / "brotli.parquet", compression="brotli")
    amounts = [Decimal("1.5"), None]
    unsupported_columns = {
        "decimal32": pa.array(amounts, pa.decimal32(5, 2)),
        "decimal64": pa.array(amounts, pa.decimal64(12, 2)),
        "decimal_list": pa.array([amounts, None], pa.list_(pa.decimal32(5, 2))),
        "duration": pa.array([1, None], pa.duration("ms")),
        "interval": pa.array([(1, 2, 3), None], pa.month_day_nano_interval()),
        "list_view": pa.array([[1], None], pa.list_view(pa.int8())),
        "large_list_view": pa.array([[1], None], pa.large_list_view(pa.int8())),
        "fixed_list": pa.array([[1], None], pa.list_(pa.int8(), 1)),
        "map": pa.array([[("a", 1)], None], pa.map_(pa.string(), pa.int8())),
        "struct": pa.array([{"a": "b"}, None], pa.struct({"a": pa.string_view()})),
        "run_end": pa.RunEndEncodedArray.from_arrays([2], [7]),
        "union": pa.UnionArray.from_sparse(pa.array([0, 0], pa.int8()), [pa.array([1, 2])]),
        "dense_union": pa.UnionArray.from_dense(
            pa.array([0, 0], pa.int8()), pa.array([0, 1], pa.int32()), [pa.array([1, 2])]
        ),
    }
    for name, column in unsupported_columns.items():
        table = table.append_column(name, column)
    table = table.append_column("ratio", pa.array([None, 0.5]))
    with pa.ipc.new_file(DIRECTORY / "unusual.arrow", table.schema) as writer:
        writer.write_table(table)


def write_legacy_stream_fixture() -> None:
    table = build_table("us", TIMES)
    options = pa.ipc.IpcWriteOptions(use_legacy_format=True)
    with pa.ipc.new_stream(DIRECTORY / "legacy.arrows", table.schema, options=options) as writer:
        writer.write_table(table)


def write_cell_type_fixtures() -> None:
    table = pa.table(
        {
            "symbol": ["A", "B"],
            "event_time": TIMES,
            "known_time": TIMES,
            "rate": pa.array([1.5, -99.99], pa.float32()),
            "order": pa.array([Decimal(1234567890123456789), Decimal(5)], pa.decimal128(38, 9)),
            "name": ["\ufffd", "\U0001f3ff"],
            "code": [45103010.0, float("nan")],
            "id": [700.0, 1e7],
            "expiry": pa.array([datetime(2024, 3, 15)] * 2, pa.timestamp("us")),
        }
    )
    pq.write_table(table, DIRECTORY / "cells.parquet")
    with pa.ipc.new_file(DIRECTORY / "cells.arrow", table.schema) as writer:
        writer.write_table(table)
    pl.DataFrame(table).clear().write_ipc(DIRECTORY / "no-rows.arrow")


def write_untyped_fixture() -> None:
    columns = {"symbol": ["A", "B"], "event_time": TIMES, "known_time": TIMES}
    values = {"amount": ["1.5", "N/A"], "uuid": [b"\xff\x00", b"\xfe\x01"]}
    pq.write_table(pa.table(columns | values), DIRECTORY / "untyped.parquet")


def write_frame_type_fixtures() -> None:
    columns = {"symbol": ["A", "B"], "event_time": TIMES, "known_time": TIMES, "price": [1.5, 2.5]}
    frame = pd.DataFrame(columns)
    frames = {
        "range-index": frame.set_axis(pd.RangeIndex(5, 7, name="record_id")),
        "period": frame.assign(quarter=pd.period_range("2024Q1", periods=2, freq="Q")),
    }
    for name, each in frames.items():
        each.to_parquet(DIRECTORY / f"{name}.parquet")
        each.to_feather(DIRECTORY / f"{name}.arrow")
    wide_integers = pl.DataFrame(columns).with_columns(total=pl.Series([1, 65], dtype=pl.Int128))
    wide_integers.write_parquet(DIRECTORY / "int128.parquet")


def write_long_page_fixture() -> None:
    """Each column is one page, which takes 64 MB once it is decoded."""
    row_count = 8_000_000
    values = pa.repeat(pa.scalar(7, pa.int8()), row_count)
    table = pa.table({f"c{index}": values for index in range(40)})
    path = DIRECTORY / "long-pages.parquet"
    pq.write_table(
        table, path, row_group_size=row_count, max_rows_per_page=row_count, data_page_size=1 << 30
    )


def write_declared_type_fixtures() -> None:
    """Write one column for each input of DeclaredTypeTest."""
    table = pa.table(
        {
            "symbol": ["A"] * 3,
            "event_time": pa.array(range(1_700_000_000, 1_700_000_003), pa.timestamp("s", "UTC")),
            "cusip": ["594918104", "92826E102", "38259P508"],
            "amount": ["1.5", "2.25", "3.5"],
            "id": [1, 2, 2**53 + 1],
            "size": pa.array([1, -999, 3], pa.int32()),
            "volume": [9_999_999.0, 12_345_678.0, 2.5e7],
            "price": [1.5, -999.0, float("nan")],
            "close": [-99.99, -99.98999786376953, 1.5],
            "ratio": pa.array([0.5, -99.99, -999], pa.float32()),
            "decimal": pa.array(map(Decimal, ["100.8", "-999", "0.0001"]), pa.decimal128(18, 4)),
            "flag": [True, None, False],
        }
    )
    pq.write_table(table, DIRECTORY / "declared.parquet")
    with pa.ipc.new_file(DIRECTORY / "declared.arrow", table.schema) as writer:
        writer.write_table(table)


def main() -> None:
    write_declared_type_fixtures()
    write_long_page_fixture()
    write_untyped_fixture()
    write_frame_type_fixtures()
    write_cell_type_fixtures()
    write_page_fixtures()
    write_decimal_fixtures()
    write_delta_fixture()
    write_type_fixtures()
    write_unusual_type_fixtures()
    write_legacy_stream_fixture()
    for unit, codec in [("ms", "gzip"), ("us", "lz4"), ("ns", "snappy")]:
        pq.write_table(build_table(unit, TIMES), DIRECTORY / f"{unit}.parquet", compression=codec)
    table = build_table("us", TIMES)
    options = pa.ipc.IpcWriteOptions(compression="lz4")
    with pa.ipc.new_file(DIRECTORY / "lz4.feather", table.schema, options=options) as writer:
        writer.write_table(table, max_chunksize=1)
    frame = pl.DataFrame(table)
    frame.write_parquet(DIRECTORY / "polars.parquet")
    frame.write_ipc(DIRECTORY / "polars.arrow", compression="zstd")
    frame.write_ipc_stream(DIRECTORY / "polars.arrows")
    long_frame = frame.with_columns(venue=pl.lit("x" * 40_000))
    long_frame.write_ipc(
        DIRECTORY / "linked-blocks.arrow", compression="lz4", compat_level=pl.CompatLevel.oldest()
    )
    far_times = [TIMES[0], TIMES[1].replace(year=3023)]
    pq.write_table(build_table("ms", far_times), DIRECTORY / "year-3023.parquet")
    pq.write_table(table.append_column("levels", [[[1], [2]]]), DIRECTORY / "nested.parquet")
    magic_table = pa.table({"text": ["PAR1PAR1"]})
    pq.write_table(magic_table, DIRECTORY / "magic.parquet", compression="none")


if __name__ == "__main__":
    main()
