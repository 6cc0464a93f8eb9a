from datetime import UTC, datetime
from decimal import Decimal

import pyarrow as pa
import pytest

import fenceline

LARGE_ID = 2**53 + 1


def import_row(client, dataset, day, symbol="A", **values):
    time = datetime(2024, 1, day, tzinfo=UTC)
    table = pa.table({"symbol": [symbol], "event_time": [time], **values})
    client.import_frame(dataset, table, known_delay="0s")


def export_columns(client, dataset, *names):
    client.seal_snapshot(dataset)
    return client.export_dataset(dataset).to_arrow().select(names).to_pydict()


@pytest.mark.parametrize(
    ("dataset", "ids"),
    [("integer_ids", [LARGE_ID]), ("decimal_ids", [Decimal(LARGE_ID)]), ("text_ids", ["007"])],
)
def test_refuses_an_identifier_in_a_float_column(client, dataset, ids):
    import_row(client, dataset, 2, order_id=[5.0])

    with pytest.raises(fenceline.FencelineError, match="resembles an identifier"):
        import_row(client, dataset, 3, order_id=ids)


def test_keeps_a_decimal_identifier_and_trims_the_key(client):
    import_row(client, "padded_orders", 2, symbol="AAPL  ", order_id=[Decimal(LARGE_ID)])

    assert export_columns(client, "padded_orders", "symbol", "order_id") == {
        "symbol": ["AAPL"],
        "order_id": [LARGE_ID],
    }


def test_names_the_columns_of_a_file_without_a_header(client, tmp_path):
    file = tmp_path / "prices.csv"
    file.write_text("A,2024-01-02T00:00Z,$12.50\n")

    with pytest.raises(fenceline.FencelineError, match="no header"):
        client.import_files("headerless", file, known_delay="0s")
    client.import_files(
        "headerless", file, known_delay="0s", column_names=["symbol", "event_time", "close"]
    )

    assert export_columns(client, "headerless", "close") == {"close": [12.5]}
