"""Conversions between Arrow and data frames. pandas and Polars are optional."""

import io
from abc import ABC, abstractmethod
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any, TypeAlias

import pyarrow as pa

if TYPE_CHECKING:
    import pandas as pd
    import polars as pl

Frame: TypeAlias = Any
"""A pandas, Polars or Arrow table, or a dict of columns."""

_BATCH_ROW_COUNT = 65_536
# Polars holds strings as views, which Arrow builds faster than Polars does. pyarrow 18 crashes
# when it exports the views of short strings; 25 is the oldest release known to work.
_POLARS_STRING = pa.string_view() if pa.cpp_version_info.major >= 25 else pa.string()


class Rows(ABC):
    """Rows that convert to any supported table type."""

    @abstractmethod
    def to_arrow(self) -> pa.Table: ...

    def to_pandas(self) -> "pd.DataFrame":
        return self.to_arrow().to_pandas()

    def to_polars(self) -> "pl.DataFrame":
        return convert_to_polars(self.to_arrow().to_reader())


def convert_to_polars(reader: pa.RecordBatchReader) -> "pl.DataFrame":
    """Convert one batch at a time, so that the next arrives meanwhile."""
    import polars as pl

    schema = pa.schema(
        field.with_type(_POLARS_STRING) if field.type == pa.string() else field
        for field in reader.schema
    )
    frames = [pl.DataFrame(pl.from_arrow(batch.cast(schema), rechunk=False)) for batch in reader]
    return pl.concat(frames, rechunk=False) if frames else pl.DataFrame(reader.schema.empty_table())


def convert_to_table(frame: Frame) -> pa.Table:
    """Convert `frame`. The named levels of a pandas index become columns."""
    if type(frame).__module__.partition(".")[0] == "pandas":
        levels = [name for name in frame.index.names if name and name not in frame.columns]
        return pa.Table.from_pandas(frame.reset_index(levels), preserve_index=False)
    return pa.table(frame)


def encode_table(table: pa.Table) -> Iterator[bytes]:
    """Yield `table` as an Arrow IPC stream, one batch at a time."""
    sink = io.BytesIO()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        for batch in table.to_batches(_BATCH_ROW_COUNT):
            writer.write_batch(batch)
            yield sink.getvalue()
            sink.seek(0)
            sink.truncate()
    yield sink.getvalue()
