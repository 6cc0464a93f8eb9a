"""Converts a trained model to the file that a gateway reads."""

import math
import os
from pathlib import Path
from typing import Any

from fenceline.errors import InvalidRequestError


def encode_model(model: Any, missing: float | None) -> tuple[bytes, str | None]:
    """Return the file of a path or a trained object, and the request's `missing` if it is known."""
    if isinstance(model, str | os.PathLike):
        content = Path(model).read_bytes()
    elif hasattr(model, "get_booster"):
        missing = _resolve_missing(model.missing, missing)
        booster = model.get_booster()
        # After early stopping, an XGBoost estimator predicts with these trees only.
        if (best_iteration := booster.attr("best_iteration")) is not None:
            booster = booster[: int(best_iteration) + 1]
        content = bytes(booster.save_raw("json"))
    elif hasattr(model, "SerializeToString"):
        content = model.SerializeToString()
    elif hasattr(model, "save_raw"):
        content = bytes(model.save_raw("json"))
    elif hasattr(booster := getattr(model, "booster_", model), "model_to_string"):
        content = booster.model_to_string().encode()
    else:
        raise InvalidRequestError(
            "INVALID_ARGUMENT",
            f"file has type {type(model).__name__}. Pass a path, or an XGBoost, LightGBM or ONNX"
            " model. skl2onnx.to_onnx converts a scikit-learn estimator",
        )
    return content, None if missing is None else _format_number(missing)


def _resolve_missing(trained: float | None, stated: float | None) -> float | None:
    """An estimator that was loaded from a file has NaN, whatever it was trained with."""
    if trained is None or math.isnan(trained):
        return stated
    if stated is not None and stated != trained:
        raise InvalidRequestError(
            "INVALID_ARGUMENT", f"missing={stated}, but the estimator has missing={trained}"
        )
    return trained


def _format_number(value: float) -> str:
    return repr(float(value)).replace("inf", "Infinity")
