import polars as pl
import pyarrow as pa
import pytest

from fenceline.frames import Rows, convert_to_table, encode_table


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
        pl.struct("text"),
        pl.concat_list("text"),
    ],
)
def test_slice_of_polars_frame_encodes_only_its_rows(expression: pl.Expr) -> None:
    frame = pl.DataFrame({"text": [f"{index:040}" for index in range(10_000)]}).select(expression)

    encoded = b"".join(encode_table(convert_to_table(frame).slice(5, 1)))

    assert pa.ipc.open_stream(encoded).read_all().to_pylist() == frame[5].to_dicts()
    # A categorical column is sent with its whole dictionary.
    assert len(encoded) < 2_000 or frame.dtypes == [pl.Categorical]
