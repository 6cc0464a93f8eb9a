"""Record the predictions of rarer objectives, with XGBoost 3.4.2 and LightGBM 4.7.0."""

import json
from typing import Any

import lightgbm
import numpy as np
import xgboost
from generate_fixtures import DIRECTORY, generate_features

LIGHTGBM_CASES: dict[str, dict[str, Any]] = {
    "custom": {"objective": lambda scores, data: (scores - data.label, np.ones_like(scores))},
    "sqrt": {"objective": "regression", "reg_sqrt": True},
    "fair_sqrt": {"objective": "fair", "reg_sqrt": True},
    "quantile_sqrt": {"objective": "quantile", "alpha": 0.5, "reg_sqrt": True},
}


def main() -> None:
    random = np.random.default_rng(1)
    training, features = generate_features(random, 500), generate_features(random, 40)
    labels = 3 * np.nan_to_num(training).sum(axis=1)
    predictions = {}
    for case, options in LIGHTGBM_CASES.items():
        name = f"lightgbm_{case}.txt"
        parameters = {"num_leaves": 4, "learning_rate": 0.5, "verbose": -1, **options}
        booster = lightgbm.train(parameters, lightgbm.Dataset(training, labels), 2)
        text = booster.model_to_string()
        (DIRECTORY / name).write_text(text[: text.index("feature_importances")].rstrip() + "\n")
        predictions[name] = np.asarray(booster.predict(features)).tolist()
    parameters = {"objective": "reg:expectileerror", "expectile_alpha": 0.3, "max_depth": 2}
    expectile = xgboost.train(parameters, xgboost.DMatrix(training, labels), 2)
    expectile.save_model(DIRECTORY / "xgboost_expectile.json")
    predictions["xgboost_expectile.json"] = expectile.predict(xgboost.DMatrix(features)).tolist()
    text = json.dumps({"features": features.tolist(), "predictions": predictions})
    (DIRECTORY / "expected_objectives.json").write_text(text.replace("NaN", '"NaN"') + "\n")


if __name__ == "__main__":
    main()
