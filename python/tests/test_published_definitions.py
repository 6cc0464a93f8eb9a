"""Records that arrive after a definition has published windows do not get it refused."""

import pandas as pd
import pytest

import fenceline

KEYS = [f"K{index}" for index in range(40)]
FLOW = "input {dataset} as p\nbar 1d\n{delay}\noutput x = {factor} * last(p.close)\n"


def get_day(index):
    return pd.Timestamp("2024-01-01", tz="UTC") + pd.Timedelta(days=index)


def import_days(client, dataset, days, lateness="0s", close=100.0):
    rows = [pd.DataFrame({"symbol": KEYS, "event_time": get_day(day)}) for day in days]
    frame = pd.concat(rows).assign(close=close)
    frame["known_time"] = frame["event_time"] + pd.Timedelta(lateness)
    client.import_frame(dataset, frame)
    client.seal_snapshot(dataset, frontier=frame["known_time"].max() + pd.Timedelta("2h"))


def has_note(run, text):
    return sum(text in note for note in run.status.notes) == 1


@pytest.mark.parametrize(("dataset", "delay"), [("undelayed", ""), ("short_delay", "delay 5m")])
def test_continues_a_definition_whose_records_have_become_late(client, dataset, delay):
    flow = FLOW.format(dataset=dataset, delay=delay, factor=1)
    import_days(client, dataset, range(1, 4))
    client.run_flow(flow)
    import_days(client, dataset, range(4, 21), "1h")

    # New windows would lose records that the published ones had.
    with pytest.raises(
        fenceline.InvalidRequestError, match=r"'delay 1h'.*ends at 2024-01-04T00:00:00Z"
    ):
        client.run_flow(flow, start=get_day(3))
    assert not client.run_flow(flow, end=get_day(3), recompute=True).to_pandas().empty
    assert client.run_flow(flow, start=get_day(2), end=get_day(15)).status.notes
    assert client.run_flow(flow, start=get_day(5), end=get_day(15), recompute=True).status.notes
    next_day = client.run_flow(flow, start=get_day(15), end=get_day(16))
    assert any("'delay 1h'" in note for note in next_day.status.notes)
    client.run_flow(flow, start=get_day(20), on_seal=True).cancel()
    with pytest.raises(fenceline.InvalidRequestError, match="'delay 1h'"):
        client.run_flow(FLOW.format(dataset=dataset, delay=delay, factor=2))


@pytest.mark.parametrize(
    ("dataset", "lateness", "expression", "expected"),
    [
        ("lagging_feed", "1h", "last(p.close)", "Most records of"),
        ("stalled_feed", "30h", "diff(latest(p.close, 5d), 1)", "can look ahead"),
    ],
)
def test_restarts_and_recomputes_a_definition_whose_feed_has_lagged(
    client, dataset, lateness, expression, expected
):
    flow = f"input {dataset} as p\nbar 1d\noutput x = {expression}\n"
    import_days(client, dataset, range(1, 4))
    client.run_flow(flow)
    import_days(client, dataset, range(4, 41), lateness)
    assert has_note(client.run_flow(flow, end=get_day(3), recompute=True), expected)
    client.open_dataset(dataset)
    client.seal_snapshot(dataset)

    client.check_flow(flow)
    stream = client.start_live(flow)
    assert has_note(client.get_run(stream.status.run_id), expected)
    stream.stop()
    assert has_note(client.run_flow(flow, start=get_day(10), end=get_day(20)), expected)
    with pytest.raises(fenceline.FencelineError, match=expected):
        client.start_live(f"{flow}output y = 2 * x")


def test_refuses_an_unmarked_lag_of_late_imports_after_a_marked_one(client):
    flow = "input late_filings as p\nbar 1d\noutput x = diff({mark}(latest(p.close, 5d)), 1)\n"
    import_days(client, "late_filings", range(1, 11), "30h")
    marked = client.run_flow(flow.format(mark="restated"))

    with pytest.raises(fenceline.CompileError, match="can look ahead"):
        client.run_flow(flow.format(mark=""))
    recomputed = client.run_flow(flow.format(mark=""), recompute=True)
    assert recomputed.status.flow_id == marked.status.flow_id


def test_continues_a_definition_whose_adjustment_later_splits_contradict(client):
    flow = """input unsplit as p
input later_splits as s
bar 1d
output {name} = last(p.close) / adjustment_factor(s.ratio)
"""

    def import_splits(day, ratio):
        splits = pd.DataFrame({"symbol": KEYS, "event_time": get_day(day), "ratio": ratio})
        client.import_frame("later_splits", splits, known_delay="0s", sparse=True)

    import_days(client, "unsplit", range(1, 8))
    import_splits(2, 1.0)
    client.seal_snapshot("unsplit", "later_splits")
    client.run_flow(flow.format(name="x"))
    import_days(client, "unsplit", range(8, 14), close=50.0)
    import_splits(8, 0.5)
    client.seal_snapshot("unsplit", "later_splits")

    assert has_note(client.run_flow(flow.format(name="x"), recompute=True), "enlarges its jump")
    with pytest.raises(fenceline.CompileError, match="enlarges its jump"):
        client.run_flow(flow.format(name="y"))
