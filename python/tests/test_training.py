import json
from datetime import date, timedelta
from pathlib import Path
from types import SimpleNamespace

import lightgbm
import numpy as np
import pandas as pd
import pytest

import fenceline

MODELS = Path(__file__).parents[2] / "flow/src/test/resources/models"
HEADER = "input training_days\nbar 1d\nlet x = last(training_days.x)\n"


@pytest.fixture(scope="module")
def features(cluster):
    """A's value is the day of January and B's 100 more. Day 4 has no row, and B none on day 7."""
    rows = [
        (key, f"2024-01-{day:02d}T00:00Z", float(day + offset))
        for day in range(1, 13)
        for key, offset in [("A", 0), ("B", 100)]
        if day != 4 and (key, day) != ("B", 7)
    ]
    frame = pd.DataFrame(rows, columns=["symbol", "event_time", "x"])
    client = fenceline.connect(cluster.config_file)
    client.import_frame("training_days", frame, known_delay="0s")
    client.seal_snapshot("training_days", frontier="2024-01-20")
    return client.run_flow(HEADER + "delay 1h\noutput feature = x\noutput target = -x")


def list_pairs(training_set):
    return list(zip(training_set.features["feature"], training_set.labels, strict=True))


def test_label_is_a_number_of_windows_later_also_across_windows_without_rows(client, features):
    training_set = client.get_training_set(features, "target", 2, "2024-01-08T01:00Z")

    assert list_pairs(training_set) == [
        *[(1, -3), (101, -103), (3, -5), (103, -105)],
        *[(5, -7), (6, -8), (106, -108)],
    ]
    assert training_set.receipt.feature_names == ["feature"]
    assert training_set.to_polars()["label_as_of"].max().isoformat() == "2024-01-08T01:00:00+00:00"


def test_omits_a_label_whose_window_had_ended_but_was_not_known(client, features):
    training_set = client.get_training_set(features, "target", 2, "2024-01-08T00:59:59.999999999Z")

    assert list_pairs(training_set)[-1] == (5, -7)
    assert training_set.receipt.as_of == "2024-01-08T00:59:59.999999999Z"


def test_labels_and_features_each_have_their_own_delay_and_range(client, features):
    slow = client.run_flow(HEADER + "delay 3d\noutput feature = x", start="2024-01-01")

    late_labels = client.get_training_set(
        features, (slow, "feature"), 2, date(2024, 1, 9), columns=["feature"]
    )
    late_features = client.get_training_set(slow, (features.run_id, "target"), 4, "2024-01-07")

    assert list_pairs(late_labels) == [(3, 5), (103, 105)]
    assert list_pairs(late_features) == [(2, -6), (102, -106)]


@pytest.mark.parametrize(
    ("horizon", "as_of", "expected"),
    [(0, "2024-01-09", "positive"), (3, "2024-01-03", "No row"), (2, "2024-01-09T00:00", "offset")],
)
def test_refuses_an_invalid_request(client, features, horizon, as_of, expected):
    with pytest.raises(fenceline.InvalidRequestError, match=expected):
        client.get_training_set(features, "target", horizon, as_of)


@pytest.mark.parametrize(
    ("feature_timing", "label_timing", "min_horizon"),
    [("delay 0s", "", 1), ("delay 1h", "", 2), ("delay 3d", "", 4), ("", "window 3d", 2)],
)
def test_no_label_begins_before_its_features_were_known(
    client, features, feature_timing, label_timing, min_horizon
):
    early = client.run_flow(f"{HEADER}{feature_timing}\noutput feature = x")
    labels = client.run_flow(f"{HEADER}{label_timing}\noutput target = x"), "target"

    rows = client.get_training_set(early, labels, min_horizon, "2024-01-19").to_pandas()

    label_starts = rows["label_window_end"] - timedelta(3 if label_timing else 1)
    assert (label_starts >= rows["as_of"]).all()
    for horizon in range(1, min_horizon):
        with pytest.raises(fenceline.InvalidRequestError, match=f"horizon={min_horizon} or more"):
            client.get_training_set(early, labels, horizon, "2024-01-19")


def test_refuses_labels_that_a_filter_selects(client, features):
    flow = (
        "flow filtered_labels\n" + HEADER + "output feature = x\noutput target = -x\nfilter x < 106"
    )
    filtered = client.run_flow(flow)

    for source in (filtered, "filtered_labels@1", "filtered_labels@latest"):
        with pytest.raises(fenceline.InvalidRequestError, match="without a filter"):
            client.get_training_set(source, "target", 1, "2024-01-08")
    training_set = client.get_training_set(
        filtered, (features, "target"), 1, "2024-01-08", columns=["feature"]
    )
    assert (105, -106) in list_pairs(training_set)


def test_refuses_labels_that_the_filter_of_an_input_flow_selects(client, features):
    client.run_flow("flow selected\n" + HEADER + "output y = x\nfilter x < 106")
    reader = 'input "%s@1" as f\noutput target = last(f.y)\noutput y = last(f.y)\n'
    direct = client.run_flow("flow selected_copy\nbar 1d\n" + reader % "selected")
    indirect = client.run_flow("bar 1d\n" + reader % "selected_copy")
    mixed = client.run_flow(HEADER + reader % "selected" + "output feature = x")

    for source in (direct, indirect):
        with pytest.raises(fenceline.InvalidRequestError, match="without a filter"):
            client.get_training_set(source, "target", 1, "2024-01-08")
    with pytest.warns(UserWarning, match="comes from an input flow") as caught:
        client.get_training_set(mixed, "target", 1, "2024-01-08")
    assert caught[0].filename == __file__


def test_warns_of_a_past_known_time_without_a_receipt(client, features, recwarn):
    training_set = client.get_training_set(features, "target", 2, "2024-01-08")
    data = lightgbm.Dataset(training_set.features, training_set.labels)
    model = lightgbm.train({"verbose": -1, "num_threads": 1}, data, 1)

    client.add_model("backdated", model, trained_on=training_set.receipt)
    assert not [warning for warning in recwarn if "receipt" in str(warning.message)]
    with pytest.warns(UserWarning, match="2024-01-02T00:00:00Z is in the past, and has no receipt"):
        client.add_model("backdated", model, known_time="2024-01-02T00:00Z")


def test_run_notes_a_model_with_a_stated_known_time(client):
    times = pd.date_range("2024-01-02", periods=3, tz="UTC")
    frame = pd.DataFrame({"symbol": "A", "event_time": times, "x": 1.0})
    client.import_frame("stated_inputs", frame, known_delay="0s")
    data = lightgbm.Dataset(np.arange(9.0).reshape(9, 1), np.arange(9.0))
    with pytest.warns(UserWarning, match="no receipt"):
        client.add_model("stated", lightgbm.train({"verbose": -1}, data, 1), known_time=times[0])
    client.seal_snapshot("stated_inputs", "stated", frontier=times[-1])
    flow = "input stated_inputs as t\ninput stated\nbar 1d\noutput y = predict(stated, [last(t.x)])"

    assert "Model 'stated' has a version whose known time" in client.run_flow(flow).status.notes[0]


def test_receipt_gives_the_known_time_and_refuses_an_earlier_one(client, features):
    receipt = client.get_training_set(features, "target", 2, "2024-01-06T12:00+02:00").receipt
    receipt = fenceline.TrainingReceipt.from_json(receipt.to_json())
    file = MODELS / "linear.onnx"

    for known_time in ("2024-01-05", pd.Timestamp("2024-01-06T09:59:59Z")):
        with pytest.raises(fenceline.InvalidRequestError, match="would look ahead"):
            client.add_model("receipt", file, trained_on=receipt, known_time=known_time)
    with pytest.raises(fenceline.InvalidRequestError, match="trained_on"):
        client.add_model("receipt", file)
    assert (
        client.add_model("receipt", file, trained_on=receipt)["known_time"]
        == "2024-01-06T10:00:00Z"
    )
    client.add_model("receipt", file, trained_on=receipt, known_time="2024-01-06")


def test_walk_forward_scores_each_window_with_the_labels_known_then(client, features):
    def fit_mean(training_set):
        data = lightgbm.Dataset(training_set.features, training_set.labels)
        return lightgbm.train({"verbose": -1, "num_threads": 1}, data, 1)

    times = ["2024-01-10T01:00Z", "2024-01-04"]
    client.train_walk_forward("walk", fit_mean, features, "target", 2, times, lookback=timedelta(4))
    client.seal_snapshot("walk", frontier="2024-01-20")

    flow = HEADER + "input walk\ndelay 1h\noutput y = predict(walk, [x])"
    scores = client.run_flow(flow).select_rows(keys=["A"]).to_pandas()
    first, second = np.mean([-3, -103]), np.mean([-9, -10, -110])
    assert list(scores["window_end"].dt.day) == list(range(5, 13))
    assert list(scores["y"]) == pytest.approx([first] * 5 + [second] * 3)


@pytest.mark.parametrize("mode", ["batch", "replay"])
def test_scores_an_onnx_model_as_its_library(client, mode):
    expected = json.loads((MODELS / "expected_onnx.json").read_text())
    frame = pd.DataFrame(np.array(expected["features"], float), columns=["a", "b", "c"])
    frame = frame.assign(
        symbol=[f"K{row:02d}" for row in frame.index], event_time="2024-01-02T12:00Z"
    )
    model = SimpleNamespace(SerializeToString=(MODELS / "imputed.onnx").read_bytes)
    client.import_frame(f"onnx_{mode}", frame, known_delay="0s")
    client.add_model(f"network_{mode}", model, known_time="2024-01-01")
    client.seal_snapshot(f"onnx_{mode}", f"network_{mode}", frontier="2024-01-04")

    flow = f"""input onnx_{mode} as t
        input network_{mode} as network
        bar 1d
        output y = predict(network, [last(t.a), last(t.b), last(t.c)])"""
    scores = client.run_flow(flow, mode=mode).to_pandas()["y"]

    assert list(scores) == pytest.approx(expected["predictions"]["imputed.onnx"], abs=1e-6)
