"""Write this directory's binary fixtures with other libraries' writers."""

from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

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


def main() -> None:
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


if __name__ == "__main__":
    main()
