from datetime import UTC, date, datetime, time

import pandas as pd
import pytest

import fenceline

NEW_YORK = "America/New_York"


def export_times(client, dataset, column):
    client.seal_snapshot(dataset)
    return client.export_dataset(dataset).to_pandas()[column].tolist()


def test_timestamps_without_a_zone_need_a_timezone(client):
    times = pd.to_datetime(["2024-01-02 16:00"])
    frame = pd.DataFrame({"symbol": ["A"], "event_time": times, "known_time": times})

    with pytest.raises(fenceline.InvalidRequestError, match="timezone"):
        client.import_frame("local_times", frame)
    client.import_frame("local_times", frame, timezone=NEW_YORK)

    expected = [datetime(2024, 1, 2, 21, tzinfo=UTC)]
    assert export_times(client, "local_times", "known_time") == expected


def test_object_times_keep_their_zones_and_nanoseconds(client):
    times = [pd.Timestamp("2024-01-03T04:00"), pd.Timestamp("2024-01-02T21:00:00.000000001Z")]
    frame = pd.DataFrame({"symbol": ["A", "B"], "event_time": times, "known_time": times})

    with pytest.raises(fenceline.InvalidRequestError, match="timezone"):
        client.import_frame("object_times", frame[::-1])
    client.import_frame("object_times", frame, timezone="Asia/Tokyo")

    expected = [pd.Timestamp("2024-01-02T19:00Z"), times[1]]
    assert export_times(client, "object_times", "known_time") == expected


def test_known_dates_in_a_timestamp_column_need_a_time_of_day(client):
    dates = pd.to_datetime(["2024-01-05"])
    frame = pd.DataFrame({"symbol": ["A"], "event_time": dates, "known_time": dates})

    with pytest.raises(fenceline.InvalidRequestError, match="known-time-of-day"):
        client.import_frame("releases", frame, timezone=NEW_YORK)
    client.import_frame("releases", frame, timezone=NEW_YORK, known_time_of_day="08:30")

    expected = [datetime(2024, 1, 5, 13, 30, tzinfo=UTC)]
    assert export_times(client, "releases", "known_time") == expected


def test_joins_date_and_time_columns_of_a_vintage(client):
    frame = pd.DataFrame(
        {"symbol": ["A"], "day": pd.to_datetime(["2024-01-02"]), "clock": [time(9, 30)]}
    )

    client.import_frame(
        "vintage", frame, event_time=["day", "clock"], timezone="UTC", known_at=date(2024, 1, 10)
    )

    assert export_times(client, "vintage", "event_time") == [pd.Timestamp("2024-01-02T09:30Z")]
    expected = [pd.Timestamp("2024-01-10T23:59:59.999999999Z")]
    assert export_times(client, "vintage", "known_time") == expected


def test_dates_become_session_closes(client):
    dates = pd.to_datetime(["2014-06-02", "2024-11-29"]).tz_localize(NEW_YORK)
    frame = pd.DataFrame({"symbol": "A", "event_time": dates})

    with pytest.warns(UserWarning, match="XNYS starts on 2015-01-02"):
        client.import_frame(
            "closes", frame, timezone=NEW_YORK, session_close="XNYS", known_delay="0s"
        )

    expected = [datetime(2014, 6, 2, 20, tzinfo=UTC), datetime(2024, 11, 29, 18, tzinfo=UTC)]
    assert export_times(client, "closes", "event_time") == expected


def test_night_session_needs_the_calendars_time_zone(client, tmp_path):
    sessions = tmp_path / "sessions.csv"
    sessions.write_text("open,close\n2024-01-03T14:30Z,2024-01-03T21:00Z\n")
    client.add_calendar("NIGHTS", sessions)
    frame = {"symbol": ["A"], "event_time": [date(2024, 1, 4)]}
    options = {"timezone": "Asia/Singapore", "session_close": "NIGHTS", "known_delay": "0s"}

    with pytest.raises(fenceline.InvalidRequestError, match="calendar add NIGHTS"):
        client.import_frame("nights", frame, **options)
    client.add_calendar("NIGHTS", sessions, timezone="Asia/Singapore")
    client.import_frame("nights", frame, **options)

    assert export_times(client, "nights", "event_time") == [datetime(2024, 1, 3, 21, tzinfo=UTC)]


def test_closure_uses_the_calendars_time_zone(client, tmp_path):
    closes = {22: "16:45", 23: "16:45", 24: "12:45", 29: "16:45"}
    sessions = tmp_path / "sessions.csv"
    rows = [f"2025-12-{day}T10:00+13:00,2025-12-{day}T{end}+13:00" for day, end in closes.items()]
    sessions.write_text("\n".join(["open,close", *rows]))
    client.add_calendar("HALF", sessions, timezone="Pacific/Auckland")
    frame = {"symbol": ["A"], "event_time": [date(2025, 12, 24)]}

    client.close_session("HALF", date(2025, 12, 23))

    client.import_frame(
        "half", frame, timezone="Pacific/Auckland", session_close="HALF", known_delay="0s"
    )
    expected_close = datetime(2025, 12, 23, 23, 45, tzinfo=UTC)
    assert export_times(client, "half", "event_time") == [expected_close]


@pytest.mark.parametrize(
    ("name", "hours", "last_hours"),
    [
        ("ZONELESS_HALF", [("10:00", "16:45")], [("10:00", "12:45")]),
        ("ZONELESS_LUNCH", [("10:00", "12:00"), ("13:00", "17:00")], [("10:00", "17:00")]),
    ],
)
def test_closure_refuses_an_ambiguous_utc_date(client, tmp_path, name, hours, last_hours):
    rows = [
        f"2025-12-{day}T{start}+13:00,2025-12-{day}T{end}+13:00"
        for day in (19, 22, 23, 24, 29)
        for start, end in (last_hours if day == 24 else hours)
    ]
    sessions = tmp_path / "sessions.csv"
    sessions.write_text("\n".join(["open,close", *rows]))
    client.add_calendar(name, sessions)

    with pytest.raises(fenceline.InvalidRequestError, match=f"calendar add {name}"):
        client.close_session(name, date(2025, 12, 23))
    client.add_calendar(name, sessions, timezone="Pacific/Auckland")

    summary = client.close_session(name, date(2025, 12, 23))
    assert summary["session_count"] == len(rows) - len(hours)


def write_sessions(directory, days):
    file = directory / "sessions.csv"
    file.write_text("open,close\n" + "".join(f"{day}T09:00Z,{day}T16:00Z\n" for day in days))
    return file


def test_update_corrects_the_past_month_ends(client, tmp_path):
    days = ["2023-01-27", "2023-01-30", "2023-01-31", "2023-02-01"]
    client.add_calendar("AMENDED", write_sessions(tmp_path, [*days[:2], days[3]]))

    client.update_calendar("AMENDED", write_sessions(tmp_path, days))

    frame = {"symbol": ["A"] * 4, "event_time": days, "price": [1.0] * 4}
    client.import_frame("amended", frame, session_close="AMENDED", known_delay="0s")
    client.seal_snapshot("amended")
    flow = "input amended\ncalendar AMENDED\nbar 1d\nwindow month\noutput x = last(amended.price)"
    window_ends = client.run_flow(flow).to_arrow()["window_end"].to_pylist()
    assert [end.day for end in window_ends if end.month == 1] == [31]


def test_update_removes_a_past_date_only_as_a_stated_holiday(client, tmp_path):
    days = ["2012-10-01", "2012-10-08", "2012-10-26", "2012-10-29", "2012-10-31", "2012-11-01"]
    client.add_calendar("STORM", write_sessions(tmp_path, days))
    actual_sessions = write_sessions(tmp_path, [days[0], days[2], *days[4:]])

    with pytest.raises(fenceline.InvalidRequestError, match=r"10-08, 2012-10-29.*calendar close"):
        client.update_calendar("STORM", actual_sessions)
    client.close_session("STORM", days[3])
    assert client.update_calendar("STORM", actual_sessions, holidays=True)["session_count"] == 4

    frame = {"symbol": ["A"], "event_time": days[:1], "price": [1.0]}
    client.import_frame("storm", frame, session_close="STORM", known_delay="0s")
    client.seal_snapshot("storm")
    flow = "input storm\ncalendar STORM\nbar 1d\noutput x = last(storm.price)\n"
    run = client.run_flow(flow + "output left = sessions_left_in_month()")
    assert run.to_arrow()["left"].to_pylist() == [3]


def test_redelivered_date_keeps_its_stored_close(client, tmp_path):
    days = ["2023-03-01", "2023-03-02", "2023-03-03"]
    client.add_calendar("MOVED", write_sessions(tmp_path, days))
    options = {"session_close": "MOVED", "known_delay": "0s"}
    client.import_frame("moved", {"symbol": ["A"], "event_time": days[1:2]}, **options)
    for day in days[1:]:
        client.close_session("MOVED", f"{day}T13:00Z")

    client.import_frame("moved", {"symbol": ["A"] * 2, "event_time": days[1:]}, **options)
    client.import_frame("moved", {"symbol": ["B"], "event_time": days[1:2]}, **options)

    closes = export_times(client, "moved", "event_time")
    assert sorted((close.day, close.hour) for close in closes) == [(2, 13), (2, 16), (3, 13)]


def test_new_record_id_does_not_take_a_former_close(client, tmp_path):
    sessions = write_sessions(tmp_path, ["2023-04-03", "2023-04-04", "2023-04-05"])
    client.add_calendar("UNDONE", sessions)
    client.close_session("UNDONE", "2023-04-04T13:00Z")
    client.update_calendar("UNDONE", sessions)
    stored = {"symbol": ["A"], "event_time": ["2023-04-04T13:00Z"], "record_id": [1]}
    client.import_frame("undone", stored, known_delay="0s")

    daily = {"symbol": ["A"] * 2, "event_time": ["2023-04-04"] * 2, "record_id": [1, 2]}
    client.import_frame("undone", daily, session_close="UNDONE", known_delay="0s")

    assert [time.hour for time in export_times(client, "undone", "event_time")] == [13, 16]


def test_known_at_refuses_a_midnight_without_a_zone(client):
    frame = {"symbol": ["A"], "event_time": [date(2024, 1, 2)]}
    options = {"timezone": "UTC", "known_at": pd.Timestamp("2024-01-03")}

    with pytest.raises(fenceline.InvalidRequestError, match="known_time_of_day"):
        client.import_frame("midnight_vintage", frame, **options)
    client.import_frame("midnight_vintage", frame, known_time_of_day="00:00", **options)

    expected_time = datetime(2024, 1, 3, tzinfo=UTC)
    assert export_times(client, "midnight_vintage", "known_time") == [expected_time]


def test_nat_in_a_dict_column_is_null(client):
    now = datetime(2024, 1, 2, tzinfo=UTC)
    frame = {
        "symbol": ["A", "B"],
        "event_time": [now, now],
        "expiry": [date(2024, 3, 15), pd.NaT],
        "updated": [now, pd.NaT],
    }

    client.import_frame("nat", frame, known_delay="0s")

    client.seal_snapshot("nat")
    rows = client.export_dataset("nat").to_arrow()
    assert rows["expiry"].to_pylist() == ["2024-03-15", None]
    assert rows["updated"].is_null().to_pylist() == [False, True]
