import polars as pl
import pyarrow as pa
import pytest

import fenceline


def test_reads_as_of_a_time(client, snapshot):
    def read_prices(as_of):
        return client.read_dataset("prices", as_of, keys=["A"]).to_polars()["price"].to_list()

    assert read_prices("2024-01-03") == [10, 20]
    assert read_prices("2024-01-04") == [11, 20]
    history = client.read_history("prices", "A", "2024-01-01T12:00:00Z")
    assert history.to_polars()["price"].to_list() == [10, 11]


def test_exports_every_version_in_append_order(client, snapshot):
    assert client.export_dataset("prices").to_pandas()["price"].tolist() == [10, 100, 20, 11]


@pytest.mark.parametrize(
    ("dataset", "convert_frame"),
    [
        ("from_polars", pl.from_pandas),
        ("from_categorical", lambda frame: pl.from_pandas(frame).cast({"symbol": pl.Categorical})),
        ("from_arrow", pa.table),
        ("from_index", lambda frame: frame.set_index(["symbol", "event_time"])),
        ("from_shuffled", lambda frame: frame.iloc[[2, 0, 3, 1]].astype({"symbol": "category"})),
    ],
)
def test_frame_types_give_equal_records(client, snapshot, price_frame, dataset, convert_frame):
    client.import_frame(dataset, convert_frame(price_frame))
    client.seal_snapshot(dataset, frontier="2024-01-04")

    expected = client.read_dataset("prices", "2024-01-04").to_arrow().to_pylist()
    assert client.read_dataset(dataset, "2024-01-04").to_arrow().to_pylist() == expected


def test_imports_files_atomically_and_once(client, tmp_path):
    (tmp_path / "A.csv").write_text("Date,Close\n2024-01-02,1.5\n")
    (tmp_path / "B.csv").write_text("Date,Close\n2024-01-02,2.5\n")
    files = sorted(tmp_path.glob("*.csv"))
    options = {
        "key_from_filename": True,
        "event_time": "Date",
        "timezone": "UTC",
        "known_delay": "1d",
    }

    with pytest.raises(fenceline.InvalidRequestError, match=r"missing\.csv"):
        client.import_files("daily", [*files, tmp_path / "missing.csv"], **options)
    assert client.import_files("daily", files, **options)["row_count"] == 2
    assert client.import_files("daily", files, **options)["row_count"] == 0
    assert {dataset["name"]: dataset["row_count"] for dataset in client.list_datasets()}[
        "daily"
    ] == 2
