from datetime import UTC, date, datetime, time
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import fenceline

LARGE_ID = 2**53 + 1


def import_row(client, dataset, day, symbol="A", **values):
    event_time = datetime(2024, 1, day, tzinfo=UTC)
    table = pa.table({"symbol": [symbol], "event_time": [event_time], **values})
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


DAILY = {"event_time": "date", "timezone": "UTC", "known_delay": "1d"}


def create_daily_table(**values):
    return pa.table({"symbol": ["A", "B"], "date": [date(2024, 1, 2)] * 2, **values})


@pytest.mark.parametrize(
    ("dataset", "values", "remedy", "options", "expected"),
    [
        ("long_limit", [2**63 - 1, 5], "--null-value", {"null_values": str(2**63 - 1)}, [None, 5]),
        ("marked", ["#N/A N/A", "1.5"], "COLUMN=float64", {"types": {"x": "float64"}}, [None, 1.5]),
        ("clock", [time(9, 30), None], "shift 0s", {"event_time_shift": "0s"}, ["09:30:00", None]),
    ],
)
def test_refuses_an_ambiguous_frame(client, dataset, values, remedy, options, expected):
    table = create_daily_table(x=values)

    with pytest.raises(fenceline.FencelineError, match=remedy):
        client.import_frame(dataset, table, **DAILY)
    client.import_frame(dataset, table, **DAILY, **options)

    assert export_columns(client, dataset, "x") == {"x": expected}


def test_null_value_erases_only_the_named_string_column(client):
    table = create_daily_table(ticker=["C", "B"], rating=["C", "B"])

    with pytest.warns(UserWarning, match="kept as text"):
        client.import_frame(
            "codes", table, **DAILY, null_values="C", column_null_values={"rating": "B"}
        )

    assert export_columns(client, "codes", "ticker", "rating") == {
        "ticker": ["C", "B"],
        "rating": ["C", None],
    }


def test_reads_the_key_from_partition_directories(client, tmp_path):
    pq.write_to_dataset(create_daily_table(price=[1.0, 1.0]), tmp_path, partition_cols=["symbol"])

    client.import_files("partitioned", sorted(tmp_path.glob("*/*.parquet")), **DAILY)

    assert export_columns(client, "partitioned", "symbol") == {"symbol": ["A", "B"]}


def test_producer_logs_a_merged_spelling_once(client, caplog):
    options = {"event_time": "date", "timezone": "UTC", "repeats": "records"}

    with client.open_producer("spellings", "a", **options) as producer:
        for name in ["Size", "size", "size"]:
            producer.append_frame(create_daily_table(**{name: [1.0, 2.0]}))

    assert caplog.messages == ["Column 'size' is stored as 'Size'"]


def test_reads_later_frames_by_the_stored_specification(client):
    def create_frame(month, **values):
        return pa.table({"series": ["CPI"], "month": [month], **values})

    options = {"key": "series", "event_time": "month", "timezone": "UTC", "known_delay": "15d"}
    with pytest.warns(UserWarning, match="only missing values"):
        client.import_frame("months", create_frame("2024-01", flag=[None]), period="end", **options)
    result = client.import_frame("months", create_frame("2024-02", flag=["p"]))

    assert client.list_specs("months") == [result["spec"]]
    assert "--period end" in result["spec"]["flags"]
    assert export_columns(client, "months", "event_time", "flag") == {
        "event_time": [datetime(2024, 1, 31, tzinfo=UTC), datetime(2024, 2, 29, tzinfo=UTC)],
        "flag": [None, "p"],
    }

    with client.open_producer("months", "named", repeats="revisions", spec="default") as producer:
        producer.append_frame(create_frame("2024-03", flag=["q"]))
    with client.open_producer("months", "second", spec="default") as producer:
        producer.append_frame(create_frame("2024-04"))

    assert export_columns(client, "months", "event_time")["event_time"][2:] == [
        datetime(2024, 3, 31, tzinfo=UTC),
        datetime(2024, 4, 30, tzinfo=UTC),
    ]


def test_feeds_by_the_repeats_of_a_specification(client):
    def create_frame(day, sizes):
        times = [datetime(2024, 1, day, tzinfo=UTC)] * len(sizes)
        return pa.table({"id": ["A"] * len(sizes), "event_time": times, "size": sizes})

    known_at = datetime(2024, 1, 2, 12, tzinfo=UTC)
    client.import_frame(
        "fed_sizes", create_frame(2, [1]), key="id", known_at=known_at, repeats="revisions"
    )
    client.import_frame(
        "fed_sizes",
        create_frame(3, [2]),
        spec="ticks",
        key="id",
        known_delay="0s",
        repeats="records",
    )

    with client.open_producer("fed_sizes", "ticks", spec="ticks") as producer:
        producer.append_frame(create_frame(4, [3, 4]))
    with (
        client.open_producer("fed_sizes", "other", spec="ticks", repeats="revisions") as producer,
        pytest.raises(fenceline.InvalidRequestError, match="has --repeats records"),
    ):
        producer.append_frame(create_frame(5, [5, 6]))

    now = next(each for each in client.list_datasets() if each["name"] == "fed_sizes")["frontier"]
    assert client.read_dataset("fed_sizes", now).to_arrow()["size"].to_pylist() == [1, 2, 3, 4]


def test_refuses_a_frame_if_the_specification_takes_keys_from_file_names(client, tmp_path):
    file = tmp_path / "AAPL.csv"
    file.write_text("Date,Close\n2024-01-02,10\n")
    options = {"event_time": "Date", "timezone": "UTC", "known_delay": "1d"}
    client.import_files("file_keys", file, key_from_filename=True, **options)
    frame = pa.table({"symbol": ["AAPL"], "Date": ["2024-01-03"], "Close": [11.0]})

    with pytest.raises(fenceline.InvalidRequestError, match="A data frame has no file name"):
        client.import_frame("file_keys", frame)
    client.import_frame("file_keys", frame, key="symbol", **options)

    assert export_columns(client, "file_keys", "symbol") == {"symbol": ["AAPL", "AAPL"]}


def test_widens_a_column_of_integer_zeros_for_later_fractions(client):
    def import_dividend(day, value):
        frame = pa.table({"symbol": ["A"], "event_time": [day], "dividend": [value]})
        client.import_frame("dividends", frame, timezone="UTC", known_delay="1d")

    import_dividend("2024-01-02", 0)
    with pytest.warns(UserWarning, match="is now float64"):
        import_dividend("2024-01-03", 0.25)

    assert export_columns(client, "dividends", "dividend") == {"dividend": [0.0, 0.25]}


@pytest.mark.parametrize(
    ("dataset", "values", "marker"),
    [
        ("marked_integers", [-1, 5], "-1"),
        ("marked_floats", [-99.5, 5.5], "-99.5"),
        ("marked_decimals", [Decimal("-9.90"), Decimal("5.00")], "-9.9"),
        ("marked_strings", ["C", "B"], "C"),
        ("marked_dates", [date(9999, 12, 31), date(2024, 1, 2)], "9999-12-31"),
    ],
)
def test_applies_a_null_marker_to_one_typed_column(client, dataset, values, marker):
    event_times = [datetime(2024, 1, 2, 10, tzinfo=UTC)] * 2
    table = pa.table({"symbol": ["A", "B"], "event_time": event_times, "x": values, "y": values})

    client.import_frame(dataset, table, known_delay="0s", column_null_values={"x": marker})

    columns = export_columns(client, dataset, "x", "y")
    assert columns["y"][0] is not None
    assert columns["x"] == [None, columns["y"][1]]


def write_arrow(table, file):
    with pa.ipc.new_file(file, table.schema) as writer:
        writer.write_table(table)


@pytest.mark.parametrize("write_table", [pq.write_table, write_arrow])
def test_applies_a_null_marker_above_the_int64_range(client, tmp_path, write_table):
    dataset = f"unsigned_{write_table.__name__}"
    event_times = [datetime(2024, 1, 2, 10, tzinfo=UTC)] * 3
    values = pa.array([2**64 - 1, None, LARGE_ID], pa.uint64())
    file = tmp_path / "rows"
    write_table(pa.table({"symbol": list("ABC"), "event_time": event_times, "x": values}), file)

    with pytest.raises(fenceline.FencelineError, match=f"pass --null-value {2**64 - 1}"):
        client.import_files(dataset, file, known_delay="0s", null_values=[str(2**64 - 2)])
    client.import_files(dataset, file, known_delay="0s", null_values=[str(2**64 - 1)])

    assert export_columns(client, dataset, "x") == {"x": [None, None, LARGE_ID]}


def test_reads_a_late_delivery_as_it_arrived_and_as_stated(client):
    import_row(client, "late_rows", 2, x=[1.0])
    client.seal_snapshot("late_rows")
    client.open_dataset("late_rows")
    with pytest.warns(UserWarning, match="as stated"):
        import_row(client, "late_rows", 3, x=[2.0])
    client.close_dataset("late_rows")
    client.seal_snapshot("late_rows")

    for as_stated, expected in [(False, [1.0]), (True, [1.0, 2.0])]:
        rows = client.read_dataset("late_rows", date(2024, 1, 3), as_stated=as_stated)
        assert rows.to_arrow()["x"].to_pylist() == expected
