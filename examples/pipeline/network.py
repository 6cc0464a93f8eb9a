"""Trains a neural network on the features of pipeline.py, and backtests it after its training set.

Run pipeline.py first, and then this file with scikit-learn and skl2onnx installed.
"""

import numpy as np
import skl2onnx
from sklearn.impute import SimpleImputer
from sklearn.neural_network import MLPRegressor
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

import fenceline

FEATURES = ["volatility", "momentum_1", "momentum_5", "momentum_20"]
TRAINING_END = "2024-01-01"
BACKTEST_END = "2026-01-01"
FLOW = f"""
    flow network_alpha
    input "features@latest" as features
    input network
    calendar XNYS
    bar 1d
    delay 1h
    output score = predict(network, [{", ".join(f"last(features.{name})" for name in FEATURES)}])
    output ret = last(features.ret)
"""

client = fenceline.connect()
training = client.get_training_set("features@latest", "ret", 2, TRAINING_END, columns=FEATURES)
network = make_pipeline(
    SimpleImputer(), StandardScaler(), MLPRegressor(hidden_layer_sizes=(16,), random_state=1)
)
network.fit(training.features.to_numpy(), 100 * training.labels)

# The receipt gives the model its known time, so no earlier window can use it.
file = skl2onnx.to_onnx(network, np.zeros((1, len(FEATURES)), np.float32))
client.add_model("network", file, trained_on=training.receipt)
client.seal_snapshot("days", "network", frontier=BACKTEST_END)

run = client.run_flow(FLOW, start=TRAINING_END, end=BACKTEST_END)
print(fenceline.summarize_runs([run], "score", "ret").T)
