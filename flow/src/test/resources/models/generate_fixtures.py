"""Train small models and record each library's own predictions, for TreeModelTest.

Needs numpy, pandas, xgboost and lightgbm. The committed files come from XGBoost 2.1.4 and
LightGBM 4.7.0, except xgboost_weighted.json, which has the dart layout of XGBoost 3.4.2.
"""

import json
from pathlib import Path
from typing import Any

import lightgbm
import numpy as np
import pandas as pd
import xgboost
from numpy.typing import NDArray

Matrix = NDArray[np.float64]
DIRECTORY = Path(__file__).parent
TREE_COUNT = 6
XGBOOST_CASES: dict[str, dict[str, Any]] = {
    "regression": {"objective": "reg:squarederror"},
    "logistic": {"objective": "binary:logistic"},
    "poisson": {"objective": "count:poisson"},
    "pruned": {"tree_method": "exact", "gamma": 2},
    "dart": {"booster": "dart", "rate_drop": 0.5},
    "weighted": {"booster": "dart", "rate_drop": 0.5, "seed": 1},
}
LIGHTGBM_CASES: dict[str, dict[str, Any]] = {
    "regression": {"objective": "regression"},
    "logistic": {"objective": "binary", "sigmoid": 0.7},
    "poisson": {"objective": "poisson"},
    "zero_as_missing": {"zero_as_missing": True},
    "forest": {"boosting": "rf", "bagging_freq": 1, "bagging_fraction": 0.5},
    "single_leaf": {"min_gain_to_split": 1e9},
}


def generate_features(random: np.random.Generator, row_count: int) -> Matrix:
    """Round to tenths, so that values equal thresholds and float32 rounding matters."""
    features: Matrix = np.round(random.normal(size=(row_count, 3)), 1)
    features[random.random(features.shape) < 0.1] = np.nan
    return features


def main() -> None:
    random = np.random.default_rng(1)
    training, features = generate_features(random, 1000), generate_features(random, 150)
    # The last feature is missing only at prediction time.
    training[:, 2] = np.nan_to_num(training[:, 2])
    labels = (np.nan_to_num(training, nan=1.5).sum(axis=1) > 0.3).astype(float)
    predictions = {}
    for case, options in XGBOOST_CASES.items():
        name = f"xgboost_{case}.json"
        names = ["a", "b", "c"] if case == "weighted" else None
        data = xgboost.DMatrix(training, labels, feature_names=names)
        booster = xgboost.train({"max_depth": 3, "nthread": 1, **options}, data, TREE_COUNT)
        booster.save_model(DIRECTORY / name)
        predictions[name] = booster.predict(xgboost.DMatrix(features, feature_names=names)).tolist()
    for case, options in LIGHTGBM_CASES.items():
        name = f"lightgbm_{case}.txt"
        parameters = {"num_leaves": 8, "verbose": -1, "num_threads": 1, **options}
        model = lightgbm.train(parameters, lightgbm.Dataset(training, labels), TREE_COUNT)
        model.save_model(DIRECTORY / name)
        predictions[name] = np.asarray(model.predict(features)).tolist()
    write_expected("expected.json", features, predictions)


def write_expected(name: str, features: Matrix, predictions: dict[str, Any]) -> None:
    rows = [["NaN" if np.isnan(value) else value for value in row] for row in features.tolist()]
    expected = {"features": rows, "predictions": predictions}
    (DIRECTORY / name).write_text(json.dumps(expected) + "\n")


def write_categorical_cases() -> None:
    """The first feature has 40 categories. Predictions also get values that are none of them."""
    random = np.random.default_rng(2)
    training, features = generate_features(random, 4000), generate_features(random, 150)
    codes = random.integers(40, size=len(training))
    is_missing = np.isnan(training[:, 0])
    labels = np.where(is_missing, 0.5, random.random(40)[codes]) + (training[:, 1] > 0) / 4
    training[:, 0] = np.where(is_missing, np.nan, codes)
    features[:, 0] = np.resize([*range(44), np.nan, np.nan, -0.5, -1, -3, 2.7, 31.5, 1e9], 150)
    data = xgboost.DMatrix(training, labels, feature_types=["c", "q", "q"], enable_categorical=True)
    booster = xgboost.train({"max_depth": 3, "nthread": 1}, data, TREE_COUNT)
    booster.save_model(DIRECTORY / "xgboost_categorical.json")
    dataset = lightgbm.Dataset(training, labels, categorical_feature=[0])
    model = lightgbm.train({"num_leaves": 8, "verbose": -1, "num_threads": 1}, dataset, TREE_COUNT)
    model.save_model(DIRECTORY / "lightgbm_categorical.txt")
    predictions = {
        "xgboost_categorical.json": booster.inplace_predict(features).tolist(),
        "lightgbm_categorical.txt": np.asarray(model.predict(features)).tolist(),
    }
    write_expected("expected_categorical.json", features, predictions)


def write_reloaded_cases() -> None:
    """Predict from files that omit a training setting: missing=0, and a frame's categories."""
    random = np.random.default_rng(3)
    training = random.integers(5, size=(1000, 3))
    labels = random.random(5)[training].mean(axis=1)
    features = random.choice([*range(7), np.nan], size=(60, 3))
    frame = pd.DataFrame(training + 1, columns=["a", "b", "c"]).astype("category")
    cases = {
        "xgboost_missing_zero.json": xgboost.DMatrix(training, labels, missing=0),
        "xgboost_category_frame.json": xgboost.DMatrix(frame, labels, enable_categorical=True),
    }
    predictions = {}
    for name, data in cases.items():
        xgboost.train({"max_depth": 2, "nthread": 1}, data, TREE_COUNT).save_model(DIRECTORY / name)
        booster = xgboost.Booster(model_file=DIRECTORY / name)
        predictions[name] = booster.inplace_predict(features).tolist()
    write_expected("expected_reloaded.json", features, predictions)


if __name__ == "__main__":
    main()
    write_categorical_cases()
    write_reloaded_cases()
