"""Export small models and record their libraries' predictions, for NetworkModelTest.

Needs scikit-learn, skl2onnx and onnx. The committed files come from releases 1.9.1, 1.20.0 and
1.21.0. The graphs that are built by hand use the operators that PyTorch exports.
"""

import json
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from onnx import helper, numpy_helper
from onnx.reference import ReferenceEvaluator
from skl2onnx import to_onnx
from sklearn.decomposition import PCA
from sklearn.ensemble import RandomForestRegressor
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LinearRegression, Ridge
from sklearn.neural_network import MLPRegressor
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import MinMaxScaler, RobustScaler, StandardScaler

DIRECTORY = Path(__file__).parent
RANDOM = np.random.default_rng(1)


def create_network(activation: str, *unit_counts: int) -> Any:
    return MLPRegressor(
        hidden_layer_sizes=unit_counts, activation=activation, random_state=1, max_iter=50
    )


def build_residual_graph() -> Any:
    shapes = {"w1": (7, 3), "w2": (7, 7), "w3": (7, 1), "mean": (3,), "row": (1, 7), "one": ()}
    shapes |= dict.fromkeys(["b1", "scale", "shift", "center"], (7,))
    constants = {name: RANDOM.normal(size=shape) for name, shape in shapes.items()}
    constants |= {"deviation": RANDOM.uniform(1, 2, 3), "variance": RANDOM.uniform(1, 2, 7)}
    tensors = [numpy_helper.from_array(np.float32(x), name) for name, x in constants.items()]
    nodes = [
        helper.make_node("Flatten", ["x"], ["a"]),
        helper.make_node("Sub", ["a", "mean"], ["b"]),
        helper.make_node("Div", ["b", "deviation"], ["c"]),
        helper.make_node("Gemm", ["c", "w1", "b1"], ["d"], transB=1, alpha=0.5, beta=2.0),
        helper.make_node(
            "BatchNormalization", ["d", "scale", "shift", "center", "variance"], ["e"], epsilon=0.1
        ),
        helper.make_node("LeakyRelu", ["e"], ["f"], alpha=0.2),
        helper.make_node("Dropout", ["f"], ["g"]),
        helper.make_node("Gemm", ["g", "w2"], ["h"]),
        helper.make_node("Sigmoid", ["h"], ["i"]),
        helper.make_node("Add", ["i", "f"], ["j"]),
        helper.make_node("Sub", ["row", "j"], ["k"]),
        helper.make_node("MatMul", ["k", "w3"], ["l"]),
        helper.make_node("Constant", [], ["axes"], value=numpy_helper.from_array(np.array([-1]))),
        helper.make_node("Squeeze", ["l", "axes"], ["m"]),
        helper.make_node("Mul", ["one", "m"], ["y"]),
    ]
    inputs = [helper.make_tensor_value_info("x", onnx.TensorProto.FLOAT, [None, 3])]
    outputs = [helper.make_tensor_value_info("y", onnx.TensorProto.FLOAT, [None])]
    graph = helper.make_graph(nodes, "residual", inputs, outputs, tensors)
    return helper.make_model(graph, opset_imports=[helper.make_opsetid("", 18)])


def build_opset12_graph() -> onnx.ModelProto:
    """Before opset 13, the axes of Squeeze are an attribute."""
    constants = {"weights": np.array([[2, -1]], np.float32), "bias": np.array([0.5], np.float32)}
    nodes = [
        helper.make_node("Gemm", ["features", "weights", "bias"], ["column"], transB=1),
        helper.make_node("Squeeze", ["column"], ["score"], axes=[1]),
    ]
    graph = helper.make_graph(
        nodes,
        "linear",
        [helper.make_tensor_value_info("features", onnx.TensorProto.FLOAT, ["rows", 2])],
        [helper.make_tensor_value_info("score", onnx.TensorProto.FLOAT, ["rows"])],
        [numpy_helper.from_array(value, name) for name, value in constants.items()],
    )
    return helper.make_model(graph, opset_imports=[helper.make_opsetid("", 12)], ir_version=7)


def main() -> None:
    onnx.save(build_opset12_graph(), DIRECTORY / "opset12.onnx")
    training = RANDOM.normal(1, 2, size=(300, 3))
    labels = np.tanh(training[:, 0]) + training[:, 1] * training[:, 2] / 5
    features = np.round(RANDOM.normal(1, 2, size=(37, 3)), 2)
    features[[3, 20], [0, 2]] = np.nan
    is_complete = ~np.isnan(features).any(axis=1)
    estimators = {
        "linear": LinearRegression(),
        "imputed": make_pipeline(SimpleImputer(), StandardScaler(), PCA(2), Ridge()),
        "relu": make_pipeline(MinMaxScaler(), create_network("relu", 9, 5)),
        "tanh": make_pipeline(RobustScaler(), create_network("tanh", 6)),
        "float64": make_pipeline(StandardScaler(), create_network("logistic", 4)),
    }
    predictions = {}
    for name, estimator in estimators.items():
        estimator.fit(training, labels)
        sample = training[:1].astype(np.float64 if name == "float64" else np.float32)
        onnx.save(to_onnx(estimator, sample), DIRECTORY / f"{name}.onnx")
        scores = np.full(len(features), np.nan)
        rows = is_complete | (name == "imputed")
        scores[rows] = estimator.predict(features[rows])
        predictions[f"{name}.onnx"] = scores.tolist()
    residual = build_residual_graph()
    onnx.save(residual, DIRECTORY / "residual.onnx")
    scores = ReferenceEvaluator(residual).run(None, {"x": np.float32(features)})[0]
    predictions["residual.onnx"] = np.where(is_complete, scores, np.nan).tolist()
    forest = RandomForestRegressor(1, max_depth=1, random_state=1).fit(training, labels)
    onnx.save(to_onnx(forest, np.float32(training[:1])), DIRECTORY / "forest.onnx")
    text = json.dumps({"features": features.tolist(), "predictions": predictions})
    (DIRECTORY / "expected_onnx.json").write_text(text.replace("NaN", '"NaN"') + "\n")


if __name__ == "__main__":
    main()
