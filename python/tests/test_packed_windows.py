import io
import struct

import pandas as pd
import pyarrow as pa
import pytest
from urllib3 import HTTPResponse
from urllib3.exceptions import ProtocolError

from fenceline.packed_windows import CONTENT_CODING, open_packed_stream
from fenceline.transport import Request

FLOW = """
    flow packed
    input wide_prices
    bar 1d
    output price = last(wide_prices.price)
    output even_price = if(floor(price / 2) == price / 2, price, null)
"""


def test_packed_download_equals_the_arrow_stream(client):
    days = pd.date_range("2024-01-01 12:00", periods=300, tz="UTC")
    rows = [
        (f"É{key}", day, day, float(key + index))
        for index, day in enumerate(days)
        for key in range(400)
        if (key + index // 2) % 7
    ]
    frame = pd.DataFrame(rows, columns=["symbol", "event_time", "known_time", "price"])
    client.import_frame("wide_prices", frame)
    run = client.run_flow(FLOW, snapshot=client.seal_snapshot("wide_prices", frontier="2024-12-01"))
    request = Request(f"/v1/results/{run.run_id}", {"format": "arrow"})
    with client._transport.open_stream(request) as response:
        assert response.headers["Content-Encoding"] == CONTENT_CODING

    packed = run.to_arrow()
    del client._transport._pool.headers["Accept-Encoding"]

    assert packed.num_rows == len(rows)
    assert packed["even_price"].null_count > 0
    assert packed.equals(run.to_arrow())


def encode_frame(content):
    return struct.pack("<i", len(content)) + content


def open_bytes(content):
    return open_packed_stream(HTTPResponse(io.BytesIO(content), preload_content=False))


def test_large_key_table_has_wide_codes_and_needs_its_last_frame():
    texts = b"".join(b"\5\0%05d" % key for key in range(70_000))
    window = struct.pack("<qqi", 1, 2, 70_000) + texts + struct.pack("<iid", 1, 69_999, 0.5)
    content = encode_frame(struct.pack("<i", 1) + b"\1\0x" + window)

    table = open_bytes(content + encode_frame(b"")).read_all()

    assert table.select(["key", "x"]).to_pylist() == [{"key": "69999", "x": 0.5}]
    assert table["as_of"].cast(pa.int64()).to_pylist() == [2]
    with pytest.raises(ProtocolError):
        open_bytes(content).read_all()
