import json
import math
from types import SimpleNamespace

import lightgbm
import numpy as np
import pandas as pd
import pytest

import fenceline

KNOWN_TIME = "2023-01-01"


class Booster:
    """Has the methods of XGBoost's booster. Each tree scores 10 below 2, and 20 for a null."""

    def __init__(self, tree_count=1, best_iteration=None):
        self.tree_count, self.best_iteration = tree_count, best_iteration

    def attr(self, name):
        return getattr(self, name)

    def __getitem__(self, iterations):
        return Booster(iterations.stop)

    def save_raw(self, raw_format):
        assert raw_format == "json"
        tree = {
            "left_children": [1, -1, -1],
            "right_children": [2, -1, -1],
            "split_indices": [0, 0, 0],
            "split_conditions": [2, 10, 20],
            "default_left": [0, 0, 0],
        }
        learner = {
            "objective": {"name": "reg:squarederror"},
            "learner_model_param": {"base_score": "0", "num_feature": "1"},
            "gradient_booster": {"name": "gbtree", "model": {"trees": [tree] * self.tree_count}},
        }
        return bytearray(json.dumps({"learner": learner}).encode())


def create_estimator(missing, booster=None):
    return SimpleNamespace(missing=missing, get_booster=lambda: booster or Booster())


def score_zero(client, name, model, **options):
    client.add_model(name, model, known_time=KNOWN_TIME, **options)
    frame = pd.DataFrame({"symbol": ["A"], "event_time": ["2024-01-01T12:00:00Z"], "x": [0.0]})
    client.import_frame(f"{name}_x", frame, known_delay="0s")
    client.seal_snapshot(name, f"{name}_x", frontier="2024-01-03")
    flow = f"input {name}\ninput {name}_x\nbar 1d\noutput y = predict({name}, [last({name}_x.x)])"
    return client.run_flow(flow).to_polars()["y"].item()


def test_xgboost_file_needs_its_missing_value(client, tmp_path):
    file = tmp_path / "model.json"
    file.write_bytes(Booster().save_raw("json"))

    for model in (file, Booster(), create_estimator(np.nan)):
        with pytest.raises(fenceline.InvalidRequestError, match="missing NaN"):
            client.add_model("unstated", model, known_time=KNOWN_TIME)
    assert score_zero(client, "file_nan", file, missing=math.nan) == 10
    assert score_zero(client, "file_zero", file, missing=0) == 20


@pytest.mark.parametrize(
    ("name", "model", "options", "expected"),
    [
        ("estimator_zero", create_estimator(np.float32(0)), {}, 20),
        ("estimator_nan", create_estimator(np.nan), {"missing": math.nan}, 10),
        ("estimator_loaded", create_estimator(np.nan), {"missing": 0}, 20),
        ("estimator_stopped", create_estimator(np.inf, Booster(5, "2")), {}, 30),
    ],
)
def test_scores_as_an_xgboost_estimator(client, name, model, options, expected):
    assert score_zero(client, name, model, **options) == expected


def test_refuses_a_contradicting_missing_value_and_an_unknown_object(client):
    with pytest.raises(fenceline.InvalidRequestError, match="the estimator has missing=0"):
        client.add_model("refused", create_estimator(0), known_time=KNOWN_TIME, missing=math.nan)
    with pytest.raises(fenceline.InvalidRequestError, match="type dict"):
        client.add_model("refused", {}, known_time=KNOWN_TIME)


def test_scores_as_a_lightgbm_booster(client):
    x = np.arange(100.0).reshape(-1, 1)
    model = lightgbm.train({"verbose": -1, "num_threads": 1}, lightgbm.Dataset(x, x[:, 0]), 3)

    assert score_zero(client, "trained", model) == pytest.approx(model.predict(x[:1])[0], rel=1e-14)
