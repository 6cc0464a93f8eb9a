"""Decodes the content coding of result downloads that docs/http.md specifies."""

import struct
from collections.abc import Iterator
from itertools import accumulate, groupby
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
from urllib3 import BaseHTTPResponse
from urllib3.exceptions import ProtocolError

CONTENT_CODING = "packed-windows"

_TIME_TYPE = pa.timestamp("ns", "UTC")
_COUNT = struct.Struct("<i")
_WINDOW_HEADER = struct.Struct("<qqi")
_UNCHANGED = -1
_MAX_SHORT_CODE_KEY_COUNT = 1 << 16
_BATCH_VALUE_BYTE_COUNT = 1 << 20


class _Window(NamedTuple):
    end: int
    as_of: int
    key_table: pa.Array
    codes: memoryview
    columns: list[memoryview]


def open_packed_stream(response: BaseHTTPResponse) -> pa.RecordBatchReader:
    """Return the batches of the Arrow stream that `response` stands for."""
    frame = _read_frame(response)
    names, offset = _parse_texts(frame, _COUNT.size, _COUNT.unpack_from(frame)[0])
    schema = pa.schema(
        [("window_end", _TIME_TYPE), ("as_of", _TIME_TYPE), ("key", pa.string())]
        + [(name.decode(), pa.float64()) for name in names]
    )
    windows = _read_windows(response, frame[offset:], len(names))
    return pa.RecordBatchReader.from_batches(schema, _generate_batches(windows, schema))


def _read_frame(response: BaseHTTPResponse) -> bytes:
    return _read_bytes(response, _COUNT.unpack(_read_bytes(response, _COUNT.size))[0])


def _read_bytes(response: BaseHTTPResponse, byte_count: int) -> bytes:
    if len(content := response.read(byte_count)) < byte_count:
        raise ProtocolError("the packed windows end without their last frame")
    return content


def _parse_texts(frame: bytes, offset: int, count: int) -> tuple[list[bytes], int]:
    texts = []
    for _ in range(count):
        start = offset + 2
        offset = start + frame[offset] + (frame[offset + 1] << 8)
        texts.append(frame[start:offset])
    return texts, offset


def _get_code_type(key_table: pa.Array) -> pa.DataType:
    return pa.uint16() if len(key_table) <= _MAX_SHORT_CODE_KEY_COUNT else pa.int32()


def _read_windows(response: BaseHTTPResponse, frame: bytes, column_count: int) -> Iterator[_Window]:
    key_table = pa.array([], pa.string())
    codes = memoryview(b"")
    code_byte_count = row_count = 0
    while frame:
        view = memoryview(frame)
        offset = 0
        while offset < len(frame):
            end, as_of, key_count = _WINDOW_HEADER.unpack_from(frame, offset)
            offset += _WINDOW_HEADER.size
            if key_count != _UNCHANGED:
                keys, offset = _parse_texts(frame, offset, key_count)
                key_table = pa.array(keys, pa.binary()).view(pa.string())
                code_byte_count = _get_code_type(key_table).byte_width
            (code_count,) = _COUNT.unpack_from(frame, offset)
            offset += _COUNT.size
            if code_count != _UNCHANGED:
                row_count = code_count
                codes = view[offset : (offset := offset + row_count * code_byte_count)]
            columns = [
                view[offset : (offset := offset + row_count * 8)] for _ in range(column_count)
            ]
            yield _Window(end, as_of, key_table, codes, columns)
        frame = _read_frame(response)


def _generate_batches(windows: Iterator[_Window], schema: pa.Schema) -> Iterator[pa.RecordBatch]:
    batch: list[_Window] = []
    byte_count = 0
    for window in windows:
        batch.append(window)
        byte_count += len(window.columns[0]) * len(window.columns)
        if byte_count >= _BATCH_VALUE_BYTE_COUNT:
            yield _create_batch(batch, schema)
            batch, byte_count = [], 0
    if batch:
        yield _create_batch(batch, schema)


def _create_batch(windows: list[_Window], schema: pa.Schema) -> pa.RecordBatch:
    run_ends = pa.array(accumulate(len(window.columns[0]) // 8 for window in windows), pa.int32())
    times = [
        pc.run_end_decode(pa.RunEndEncodedArray.from_arrays(run_ends, pa.array(values, _TIME_TYPE)))
        for values in ([window.end for window in windows], [window.as_of for window in windows])
    ]
    keys = [_gather_keys(list(group)) for _, group in groupby(windows, lambda w: id(w.key_table))]
    values = [
        _join_values(parts) for parts in zip(*(window.columns for window in windows), strict=True)
    ]
    return pa.record_batch([*times, pa.concat_arrays(keys), *values], schema=schema)


def _gather_keys(windows: list[_Window]) -> pa.Array:
    key_table = windows[0].key_table
    return key_table.take(_join_array(_get_code_type(key_table), [each.codes for each in windows]))


def _join_values(parts: tuple[memoryview, ...]) -> pa.Array:
    values = _join_array(pa.float64(), list(parts))
    # Only NaN, which stands for null, differs from itself.
    validity = pc.equal(values, values).buffers()[1]
    return pa.Array.from_buffers(pa.float64(), len(values), [validity, values.buffers()[1]])


def _join_array(data_type: pa.DataType, parts: list[memoryview]) -> pa.Array:
    content = pa.py_buffer(b"".join(parts))
    return pa.Array.from_buffers(data_type, content.size // data_type.byte_width, [None, content])
