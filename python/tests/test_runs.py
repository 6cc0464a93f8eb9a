import json
import os
import signal
import threading
from datetime import UTC, date, datetime, timedelta

import numpy as np
import polars as pl
import pytest
from local_cluster import wait_until

import fenceline
from fenceline.flow_source import load_flow
from fenceline.transport import Request


def test_results_use_only_what_was_known(run):
    expected = [10, 100, 30, 100, 31, 100]

    assert run.to_arrow().column_names == ["window_end", "as_of", "key", "total"]
    assert run.to_arrow()["total"].to_pylist() == expected
    assert run.to_pandas()["total"].tolist() == expected
    assert run.to_polars()["total"].to_list() == expected
    assert run.to_pandas()["key"].tolist() == ["A", "NA"] * 3


def test_critical_path_adds_up(run):
    path = run.get_critical_path()

    assert path.total_millis == pytest.approx(sum(path.phase_millis.values()))
    assert path.phase_millis["submission"] > 0


def test_selects_keys_and_windows(run):
    rows = run.select_rows(keys=["A"], start=date(2024, 1, 2), end=datetime(2024, 1, 3, tzinfo=UTC))

    assert rows.to_polars()["total"].to_list() == [30]
    with pytest.raises(fenceline.InvalidRequestError, match="keys is empty"):
        run.select_rows(keys=[])
    with pytest.raises(fenceline.InvalidRequestError, match="keys contains None"):
        run.select_rows(keys=[None])


def test_selects_among_thousands_of_keys(run):
    keys = [f"S{index:05}" for index in range(8_000)]

    assert run.select_rows(keys=[*keys, "A"]).to_arrow()["total"].to_pylist() == [10, 30, 31]
    with pytest.raises(fenceline.InvalidRequestError, match="LIMIT_EXCEEDED"):
        run.select_rows(keys=4 * keys).to_arrow()


def test_windows_hold_the_downloaded_rows(client, snapshot):
    flow = "flow bars\ninput prices\nbar 1d\noutput x = last(prices.price)\noutput y = lag(x, 1)"
    run = client.run_flow(flow, snapshot=snapshot, start="2023-12-31", end="2024-01-03")

    windows = list(run.subscribe_results())

    assert [window.keys for window in windows] == [[], ["A", "NA"], ["A", "NA"]]
    assert windows[2].values == {"x": [20, None], "y": [10, 100]}
    assert pl.concat(window.to_polars() for window in windows).equals(run.to_polars())


def test_warns_about_the_results_of_an_unfinished_run(client, flow, snapshot):
    run = client.run_flow(
        flow, params={"n": 8}, snapshot=snapshot, mode="replay", speed=1, wait=False
    )
    run.cancel()

    with pytest.warns(UserWarning, match="incomplete"):
        client.get_results(run.run_id).to_pandas()
    with pytest.warns(UserWarning, match="incomplete"):
        run.get_hashes()


def test_local_mistakes_are_typed_errors(client, tmp_path):
    with pytest.raises(fenceline.InvalidRequestError, match=r"absent\.flow"):
        client.run_flow(tmp_path / "absent.flow")
    with pytest.raises(fenceline.InvalidRequestError, match="files is empty"):
        client.import_files("prices", tmp_path.glob("*.csv"))
    with pytest.raises(fenceline.InvalidRequestError, match="not a valid name"):
        client.get_run("")


def test_sweep_runs_each_value(client, flow, snapshot):
    runs = client.run_sweep(flow, {"n": np.arange(1, 3)}, snapshot=snapshot, end="2024-01-03")

    totals = {
        run.status.params["n"]: run.select_rows(keys=["A"]).to_polars()["total"].to_list()
        for run in runs
    }
    assert totals == {1: [10, 20], 2: [10, 30]}


def test_flow_file_with_nested_includes_has_the_same_id(client, flow, run, snapshot, tmp_path):
    (tmp_path / "library").mkdir()
    (tmp_path / "main.flow").write_text('flow total\ninclude "library/outer.flow"\n')
    (tmp_path / "library/outer.flow").write_text('include "inner.flow"\n')
    (tmp_path / "library/inner.flow").write_text(flow.replace("flow total", ""))

    replay = client.run_flow(
        tmp_path / "main.flow", snapshot=snapshot, end="2024-01-04", mode="replay"
    )

    assert client.check_flow(flow)["flow_id"] == replay.status.flow_id
    assert replay.status.computed_window_count == 3
    assert replay.get_hashes() == run.get_hashes()


@pytest.mark.parametrize(
    ("line", "file_name"),
    [
        ('\t\ufeffinclude\r"./a b.flow" # include "other.flow"\r', "a b.flow"),
        ('include"x/../\\"é\\".flow"', '"é".flow'),
        ('include ".flow"', ".flow"),
    ],
)
def test_includes_follow_the_compiler_syntax(client, flow, snapshot, tmp_path, line, file_name):
    (tmp_path / "main.flow").write_bytes(f"flow total\n{line}\n".encode())
    (tmp_path / file_name).write_text(flow.replace("flow total", ""))

    checked = client.check_flow(tmp_path / "main.flow")

    assert checked["flow_id"] == client.check_flow(flow)["flow_id"]


def test_empty_selection_keeps_its_polars_schema(run):
    assert run.select_rows(keys=["unknown"]).to_polars().schema == run.to_polars().schema


def test_absolute_include_is_not_uploaded(tmp_path):
    (tmp_path / "private.flow").write_text("let x = 1")

    assert load_flow(f'flow a\ninclude "{tmp_path}/private.flow"')["includes"] == {}


def test_provenance_shows_the_unseen_revision(run):
    explanation = run.explain_value("2024-01-03", "A", "total")

    assert explanation["values"] == {"total": 30}
    assert [version["values"] for version in explanation["inputs"][0]["later_versions"]] == [
        {"price": 11}
    ]
    assert run.measure_drift()["columns"][0]["changed_count"] == 2
    assert run.verify_results().status.computed_window_count == 3


def test_interrupt_cancels_the_run(client, flow, snapshot):
    def find_replays():
        return [run for run in client.list_runs() if run.status.params.get("n") == 7]

    def interrupt_when_submitted():
        wait_until(find_replays)
        os.kill(os.getpid(), signal.SIGINT)

    signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Thread(target=interrupt_when_submitted, daemon=True).start()
    with pytest.raises(KeyboardInterrupt):
        client.run_flow(flow, params={"n": 7}, snapshot=snapshot, mode="replay", speed=1_000)

    with pytest.raises(fenceline.RunFailedError, match="CANCELLED"):
        client.get_run(find_replays()[0].run_id).wait()


@pytest.mark.parametrize(
    ("options", "expected_type", "expected_code"),
    [
        ({"params": {"n": -1}}, fenceline.CompileError, "COMPILE_ERROR"),
        ({"end": "2025-01-01"}, fenceline.InvalidRequestError, "BEYOND_FRONTIER"),
        ({"end": datetime(2024, 1, 3)}, fenceline.InvalidRequestError, "INVALID_ARGUMENT"),
        ({"ends": "2024-01-03"}, fenceline.InvalidRequestError, "INVALID_ARGUMENT"),
        ({"snapshot": "0" * 64}, fenceline.NotFoundError, "NOT_FOUND"),
    ],
)
def test_errors_are_typed(client, flow, snapshot, options, expected_type, expected_code):
    with pytest.raises(expected_type) as failure:
        client.run_flow(flow, **{"snapshot": snapshot} | options)

    assert failure.value.code == expected_code


def test_raises_refusals_and_warns_of_notes(client):
    def import_days(*days):
        times = [datetime(2024, 1, day, 16, tzinfo=UTC) for day in days]
        frame = pl.DataFrame({"symbol": "A", "event_time": times, "close": days})
        client.import_frame("late_closes", frame, known_delay="9h")

    flow = "input late_closes\nbar 1d\noutput x = last(late_closes.close)\n"
    import_days(2, 3)
    client.seal_snapshot("late_closes")
    import_days(4)

    with pytest.raises(fenceline.InvalidRequestError, match="'delay 1h'"):
        client.run_flow(flow)
    with pytest.warns(UserWarning, match="unsealed rows") as warnings:
        run = client.run_flow(flow + "delay 1h")

    assert warnings[0].filename == __file__
    assert run.to_polars()["x"].to_list() == [2, 3]


def test_pin_ends_the_expiry_of_a_retained_run(client, flow, snapshot):
    run = client.run_flow(flow, snapshot=snapshot, end="2024-01-04", retain=timedelta(days=2))
    assert run.status.expire_time is not None

    run.pin_results()

    assert run.status.expire_time is None
    with pytest.raises(fenceline.InvalidRequestError, match="retain must be from 1 second"):
        client.run_flow(flow, snapshot=snapshot, retain=timedelta(0))


def test_repeat_finds_its_stream_after_a_widening(client):
    def import_size(day, size, **options):
        frame = {"symbol": ["A"], "event_time": [f"2024-01-0{day}T00:00Z"], "size": [size]}
        client.import_frame("widened", frame, known_delay="0s", **options)
        client.seal_snapshot("widened")

    flow = "input widened\nbar 1d\noutput x = ts_std(sum(widened.size), 3)"
    request = {"flow": {"text": flow}, "on_seal": True, "idempotency_key": "widened"}
    submission = Request("/v1/runs", {}, lambda: json.dumps(request).encode())
    import_size(2, 1, types={"size": "int64"})
    run_id = client._transport.fetch_json(submission)["run_id"]
    import_size(3, 1.5, types={"size": "float64"})

    repeat_id = client._transport.fetch_json(submission)["run_id"]

    client.get_run(run_id).cancel()
    assert repeat_id == run_id
