from datetime import UTC, date, datetime

import polars as pl
import pytest

import fenceline


def seal_days(client, dataset, *days):
    times = [datetime(2024, 1, day, tzinfo=UTC) for day in days]
    frame = pl.DataFrame({"symbol": "A", "event_time": times, "known_time": times, "price": days})
    client.import_frame(dataset, frame)
    client.seal_snapshot(dataset)


def test_subscription_follows_an_alias_over_on_seal_runs(client):
    flow = "flow scaled\ninput days\nbar 1d\nparam n = 1\noutput x = n * last(days.price)"
    seal_days(client, "days", 1)
    runs = [client.run_flow(flow, params={"n": n}, on_seal=True) for n in (1, 10)]
    client.set_alias("scaled@1", "production", start="2023-12-31")
    windows = client.subscribe_results("scaled@production")
    assert next(windows).values == {"x": [1]}

    client.set_alias("scaled@2", "production")
    seal_days(client, "days", 2)

    with pytest.warns(UserWarning, match="scaled@production is admin:scaled@2"):
        assert next(windows).values == {"x": [20]}
    assert [move["version"] for move in client.list_aliases("scaled")] == [1, 2]
    with pytest.warns(UserWarning, match="hindsight"):
        reader = client.run_flow('input "scaled@production" as s\nbar 1d\noutput y = last(s.x)')
    assert reader.to_polars()["y"].to_list() == [10, 20]
    for run in runs:
        run.cancel()


def test_download_warns_of_a_gap_before_a_readers_range(client):
    seal_days(client, "spaced", 1, 2, 3, 4)
    flow = "flow spaced\ninput spaced\nbar 1d\noutput x = last(spaced.price)"
    client.run_flow(flow, end="2024-01-02")
    client.run_flow('input "spaced@1" as s\nbar 1d\noutput y = last(s.x)', start="2024-01-03")

    with pytest.warns(UserWarning, match="1 gap.* from 2024-01-03"):
        assert client.get_results("spaced@1").to_polars()["x"].to_list() == [1, 2, 4]


@pytest.mark.filterwarnings("error")
def test_preview_has_the_rows_and_hashes_of_a_run_but_no_version(client):
    flow = "flow draft\ninput drafts\nbar 1d\noutput x = 2 * last(drafts.price)"
    seal_days(client, "drafts", 1, 2)

    preview = client.run_flow(flow, preview=True)
    hashes = preview.get_hashes()

    assert preview.to_polars()["x"].to_list() == [2, 4]
    assert [window.content_hash for window in preview.subscribe_results()] == [*hashes.values()]
    with pytest.raises(fenceline.FencelineError, match="no flow named 'draft'"):
        client.get_results("draft@1").to_arrow()
    assert client.run_flow(flow).get_hashes() == hashes


def test_calendar_is_extended_and_closed_under_one_flow_id(client, tmp_path):
    def write_sessions(*days):
        lines = [f"2024-01-0{day}T00:00Z,2024-01-0{day}T12:00Z\n" for day in days]
        (tmp_path / "sessions.csv").write_text("open,close\n" + "".join(lines))
        return tmp_path / "sessions.csv"

    flow = "input sessions\ncalendar MORNINGS\nbar 1d\noutput x = sum(sessions.price)"
    seal_days(client, "sessions", 1, 2, 3, 4, 5, 6)
    client.add_calendar("MORNINGS", write_sessions(1, 2))
    first = client.run_flow(flow)

    client.update_calendar("MORNINGS", write_sessions(3, 4, 5))
    client.close_session("MORNINGS", date(2024, 1, 3))
    client.close_session("MORNINGS", datetime(2024, 1, 5, 6, tzinfo=UTC))
    second = client.run_flow(flow)

    assert second.status.flow_id == first.status.flow_id
    assert second.to_polars()["x"].to_list() == [1, 2, 7, 5]
    assert {each["name"]: each["last_close"] for each in client.list_calendars()}[
        "MORNINGS"
    ] == "2024-01-05T06:00:00Z"
    with pytest.raises(fenceline.ConflictError, match="may be published"):
        client.close_session("MORNINGS", "2024-01-04")
