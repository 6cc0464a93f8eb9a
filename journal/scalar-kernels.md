# Scalar kernels for a JVM without C2

## Problem

Only the optimizing compiler, C2, turns the Vector API into instructions. Otherwise each operation allocates a vector. The workers of the
demo and of the test clusters run without C2, and in the [4-core fault campaign](overload.md) 85% of the running samples of task
threads were in that emulation. Thirty classes use the API.

## Options

| option | outcome |
|---|---|
| A scalar twin of the five loops that the campaign's flows use | Not built. Any other operator would still be emulated, and each twin repeats arithmetic that must agree bit for bit |
| Allow C2 for the kernels alone, with a compiler directive | Not built. Compiling them takes 2 CPU-seconds at each start, and a worker in the campaign gets half a core between faults that are 20 s apart |
| Translate the kernels' bytecode to vectors of one lane | **Chosen.** No kernel's result depends on the lane count, so a vector can become a `double`, and each call a static method that C1 inlines |

`ScalarKernels` defines the translated classes when a worker starts without C2, before anything has loaded the originals. A worker with C2
runs no translated code. So a restarted worker of a normal cluster still has to compile its kernels, and the scheduler's handling of
new workers is the only remedy for that. Switching between both versions in one JVM would have put rewritten code into every worker.

## Measurements

`FlowKernelBenchmark` ran a flow of `log`, `ts_std`, `ts_ewma`, `ts_sum`, `ts_median` and `cs_zscore` over 1,000 keys, once in each of three JVMs
side by side on a loaded machine. All three printed the same hash.

| JVM | CPU microseconds a bar, least of 9 intervals | allocated kB a bar |
|---|---|---|
| C1, vectors emulated | 8,163 | 6,771 |
| C1, translated | 870 | 13 |
| C2 | 123 | 100, while it was still compiling |

The translation takes about 0.2 CPU-seconds at a worker's start.

## Checking

`ScalarAgreementTest` compares each operator of the catalog by rows and in stages with the vector kernels, and `GoldenHashTest` the
conformance cases. `ScalarKernelsTest` fails if a class of `flow.kernel` uses the API and is not listed. The scorers of models are not translated: they share
a lane count between two classes, and between floats and doubles, so that translating one of them would skip cells. A call that `SingleLane` lacks
fails the translation, and so all three.
