# ONNX networks, and training sets with receipts

## Problem

`predict` took only trees. A network of 158, 32 and 1 units exceeded the limit of expressions when it was written as arithmetic. Labels were joined in pandas, and a model that was trained on all data and backdated scored a rank IC of 0.47 against 0.008.

## Own kernels

ONNX Runtime gave other scores without AVX for 271 of 300 rows in an earlier trial, so it cannot compute published values. The reader turns a graph into eight kinds of layer, and refuses every operator and attribute that it has not read. protobuf-java's `UnknownFieldSet` parses the file, which needs no generated classes.

A vector's lanes are rows, so a sum has one order for any vector width. The kernel uses no fused multiply-add, which the JDK emulates very slowly on CPUs that lack it. Rows per CPU-second for an imputer, a scaler and 158, 256, 64 and 1 units, on a busy AMD EPYC; medians of six intervals:

| tile of units by vectors | `Relu` | `Tanh` | `Relu` with AVX2 |
|---|---|---|---|
| 4 by 2 | 260,000 | 201,000 | 236,000 |
| 2 by 4 | 290,000 | 207,000 | 222,000 |
| 4 by 3 | 294,000 | 241,000 | 170,000 |
| 4 by 4 (chosen) | 320,000 | 249,000 | 218,000 |

With the 4 by 2 tile, the scores of 3,000 rows had one hash with AVX-512, AVX2 and no AVX, and were within 1.7e-7 of scikit-learn's. float32 would double the lanes, and was not tried: float64 keeps a scaler with a large offset accurate, and reads scikit-learn's float64 exports.

Later, the imputer and the last step of `Tanh` were vectorized, and processors with 16 vector registers got the 4 by 2 tile. No bit changed. Old and new ran side by side five times, on a machine so busy that the old code was a fifth to a third slower than above. These are the ranges of the five medians, in thousands of rows a CPU-second:

| | `Relu` | `Tanh` | `Relu` with AVX2 | `Tanh` with AVX2 |
|---|---|---|---|---|
| before | 214 to 278 | 167 to 222 | 103 to 178 | 108 to 130 |
| after | 202 to 276 | 211 to 241 | 152 to 183 | 133 to 160 |

Three more trials on the idle machine, with four processes at once, gave 222 to 229 before and 219, 256 and 263 after for `Tanh`. With AVX2, `Relu` went from 164 to 188 to 167 to 190, and `Tanh` from 133 to 145 to 163 to 168.

So `Tanh` gains about 15% and is at the target of 250,000 only with AVX-512. The gain of the tile is within the noise. A row takes 57,000 multiplications and as many additions, which is 7,100 cycles of a whole core with AVX2. A vCPU that shares its core at 3.5 GHz therefore cannot exceed 245,000 rows in float64. Only float32 in the dense layers would leave room.

## float32

The hidden layers of a float32 file are now multiplied in float32, as ONNX defines them. Scalers, activations and the last layer stay in float64, and so does a float64 file. Weights below 2^-100 become 0, because some processors emulate subnormal products.

Two scikit-learn pipelines of that shape were trained on heavy-tailed features. Old and new ran side by side three times, at a load average of 170:

| thousands of rows a CPU-second | `Relu` | `Tanh` | `Relu` with AVX2 | `Tanh` with AVX2 |
|---|---|---|---|---|
| float64 | 197 to 293 | 185 to 254 | 110 to 240 | 151 to 215 |
| float32 | 325 to 442 | 339 to 396 | 373 to 488 | 184, 299, 349 |

**Wrong guess:** that float32 would cost accuracy. The greatest difference from scikit-learn went from 3.8e-6 to 4.3e-6 for `Relu`, and from 3.1e-6 to 3.2e-6 for `Tanh`. ONNX Runtime's was 4.2e-6 and 3.2e-6, so most of it is the rounding of the exported parameters.

The planner had counted `predict` as one addition, so a run got too few tasks: 1.5 million rows took 4.0 to 4.3 s on 16 vCPUs. It now counts 16 ns a feature, and the same run took 2.7 s on 8 vCPUs. Those two were not measured alternately.

## Training sets

A label is a published value of a later window, and that window's as-of time says when it was known. So a training set is a join of two downloads, and needs no new state in the cluster. The windows are counted from the list of hashes: counting the rows' window ends skips a window without rows, and shifts the label.

## What is left

- The receipt is checked only by the Python client. To note a backtest over a model without one, store it in the version's text, and let the gateway build the set for the other clients.
- `LayerNormalization`, `Gelu`, classifiers, recurrent layers and ONNX's tree ensembles are refused. No file of PyTorch's own exporter was tested, only a graph that was built from its operators.
- With AVX2 the network still misses 250,000 rows a CPU-second in some trials on a shared host, where one build ranges from 196,000 to 396,000.
- The planner does not know a model's size.
