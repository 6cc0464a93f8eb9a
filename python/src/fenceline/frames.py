"""Conversions between Arrow and data frames. pandas and Polars are optional."""

import importlib
import io
import sys
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Mapping
from types import ModuleType
from typing import TYPE_CHECKING, Any, TypeAlias

import pyarrow as pa

from fenceline.object_times import convert_object_times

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
        """An int64 column with nulls becomes `Int64`, because float64 would round its values."""
        import pandas as pd

        table = self.to_arrow()
        frame = table.to_pandas()
        for index, column in enumerate(table.columns):
            if column.type == pa.int64() and column.null_count:
                frame.isetitem(index, column.to_pandas(types_mapper=lambda _: pd.Int64Dtype()))
        return frame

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
    pandas = _find_pandas()
    if pandas and isinstance(frame, pandas.Series):
        frame = frame.to_frame()
    if pandas and isinstance(frame, pandas.DataFrame):
        levels = [name for name in frame.index.names if name and name not in frame.columns]
        frame = frame.reset_index(levels)
        table = pa.Table.from_pandas(frame, preserve_index=False)
        table = _correct_object_times(table, lambda index: frame.iloc[:, index])
    elif isinstance(frame, Mapping):
        columns = [_replace_nat(_check_column(name, column)) for name, column in frame.items()]
        table = pa.table(dict(zip(frame, columns, strict=True)))
        table = _correct_object_times(table, columns.__getitem__)
    else:
        table = pa.table(frame)
    return _cast_columns(table, _replace_view_type)


def decode_dictionaries(table: pa.Table) -> pa.Table:
    """Arrow's IPC writer sends the whole dictionary with any slice of a dictionary array."""
    return _cast_columns(_cast_columns(table, _widen_dictionary_type), _get_value_type)


def _find_pandas() -> ModuleType | None:
    """Return pandas if it is in use. Importing it waits for another thread's import."""
    return importlib.import_module("pandas") if sys.modules.get("pandas") else None


def _check_column(name: str, column: Any) -> Any:
    """Refuse what Arrow would read as a dict's keys, as characters or in an arbitrary order."""
    if isinstance(column, Mapping | set | frozenset | str | bytes):
        raise TypeError(
            f"Column {name!r} is a {type(column).__name__}; expected a list or an array."
            ' For a pandas frame, pass the frame itself or to_dict("list")'
        )
    return list(column) if isinstance(column, Iterator) else column


def _replace_nat(column: Any) -> Any:
    """Replace pandas' NaT with None. Outside a Series, Arrow reads it as the date 0001-01-01."""
    if hasattr(column, "filled") and column.dtype.kind in "mM":
        import numpy as np

        # Arrow takes the nulls of a masked array from its mask alone.
        return column.filled(np.array("NaT", column.dtype))
    pandas = _find_pandas()
    if not pandas or isinstance(column, pandas.Series | pandas.Index) or not _holds_objects(column):
        return column
    if type(pandas.NaT) not in map(type, column):
        return column
    return [None if value is pandas.NaT else value for value in column]


def _correct_object_times(table: pa.Table, get_source: Callable[[int], Any]) -> pa.Table:
    """`get_source` returns the column from which Arrow converted the one at an index."""
    for index, field in enumerate(table.schema):
        value_type = _get_value_type(field.type)
        if pa.types.is_temporal(value_type):
            source = get_source(index)
            if _holds_objects(source):
                column = convert_object_times(field.name, source, table[index].cast(value_type))
                table = table.set_column(index, field.name, column)
    return table


def _holds_objects(column: Any) -> bool:
    if isinstance(column, pa.Array | pa.ChunkedArray):
        return False
    dtype: Any = getattr(column, "dtype", "object")
    if hasattr(dtype, "ordered") and hasattr(dtype, "kind"):  # pandas' CategoricalDtype.
        dtype = dtype.categories.dtype
    return str(dtype) == "object"


def _cast_columns(table: pa.Table, map_type: Callable[[pa.DataType], pa.DataType]) -> pa.Table:
    """Cast each column, or each nested value, to `map_type` of its type."""

    def map_field(field: pa.Field) -> pa.Field:
        if pa.types.is_struct(field.type):
            return field.with_type(pa.struct(map(map_field, field.type)))
        if pa.types.is_large_list(field.type):
            return field.with_type(pa.large_list(map_field(field.type.value_field)))
        data_type = map_type(field.type)
        # The metadata describes the old type. That of a Polars Enum lists all its categories.
        return field if data_type == field.type else field.with_type(data_type).remove_metadata()

    schema = pa.schema(map(map_field, table.schema), table.schema.metadata)
    return table if schema == table.schema else table.cast(schema)


def _replace_view_type(data_type: pa.DataType) -> pa.DataType:
    """Arrow's IPC writer repeats all data buffers of a view array for each of its slices."""
    if data_type == pa.string_view():
        return pa.large_string()
    return pa.large_binary() if data_type == pa.binary_view() else data_type


def _widen_dictionary_type(data_type: pa.DataType) -> pa.DataType:
    """Arrow cannot decode a dictionary of views, or over 2 GiB of text with 32-bit offsets."""
    if pa.types.is_dictionary(data_type) and data_type.value_type in (
        pa.string(),
        pa.string_view(),
    ):
        return pa.dictionary(data_type.index_type, pa.large_string())
    return data_type


def _get_value_type(data_type: pa.DataType) -> pa.DataType:
    return data_type.value_type if pa.types.is_dictionary(data_type) else data_type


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
