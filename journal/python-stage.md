# Python functions in a flow

## Problem

A PCA or a library's estimator could not be written with the built-in operators. Researchers downloaded the results and computed outside, where nothing keeps later data from an earlier window.

## Design

The function is an operator of a plug-in, and not a second kind of run. So leases, the fenced commit, replay, masks and the flow id apply to it unchanged, and the flow language can prepare its arguments and use its outputs. One node, `TableCall`, builds the table. Each output is its own node, and they share a call through a small cache keyed by the request's hash.

| choice | alternative | why |
|---|---|---|
| A parent that has loaded NumPy, PyArrow and pandas forks each call | A new interpreter for each call | A start takes about 600 ms, and an empty call 13 to 26 ms |
| The child reads its request from the pipe, and the parent forwards the reply with `sendfile` | The parent decodes both | A child inherits the parent's memory, which would then hold other windows |
| bubblewrap and a seccomp allowlist | Namespaces alone | A child could leave a process or a System V segment for the next call |
| The environment's id is the package builds and the glibc release | A hash of its files | A security update of glibc would have made every Python flow a new one |
| The first and every 16th call of a task is repeated on another worker, beside the task's own call | Failing or waiting if no other worker answers | A check must not reduce availability, so a second local sandbox is the fallback. One peer for each plug-in keeps its sandbox warm |
| A call reserves the resident memory of its function's recent calls | Reserving its limit of 2 GiB | A small worker would run one call at a time. The estimate can be too low, so the kernel is told to kill calls first |

A table of 3,000 keys and 60 bars takes 26 to 42 ms through a function that does nothing, and 93 to 140 ms through the example's PCA. These are the extremes of nine calls, in elapsed time on a busy machine, without the worker's encoding. Three backtests of that PCA over 249 windows took 34, 30 and 26 s on two workers of an overloaded machine, with 230 to 320 ms of evaluation a window, starts and repeated calls included.

Two things needed care. bubblewrap's `--die-with-parent` fires when the starting thread ends, so one permanent thread starts all sandboxes. A child that the host kills must not fail the run, so SIGKILL and SIGTERM retry the task unless the CPU limit was reached.

## The cost of a call

Of the features that `FeatureBenchmark` times, this stage is the slowest. `sandbox.py` was driven without bubblewrap, and its variants alternated. These are the CPU times of a call in ms, as the range of three means of 20, on a busy virtual machine:

| Function | Before | The parent has run common pandas operations | Also without `mmap` for arrays |
|---|---|---|---|
| Nothing, on 3,700 keys and 20 bars | 31 to 34 | 30 to 33 | 28 to 34 |
| The PCA on 70 keys | 54 to 56 | 46 to 48 | 44 to 46 |
| The PCA on 3,700 keys | 72 to 80 | 64 to 72 | 61 to 68 |
| Ranks and a merge, which the parent has mostly not run | 114 to 122 | 111 to 114 | 104 to 108 |

Running the operations ten times gained nothing more. An empty call has 2,000 page faults, and the PCA 4,500. Only a process that served several windows would avoid them, and it could carry data between those windows.

## What is left

- The pinning of CPU features has been run on one processor model only.
- Outputs are numbers for keys of the table. A function cannot return strings, new keys or a state.
- A function that imports a large library pays for that import in each call. The header could name modules for the parent to load.
- The scheduler counts a fixed 128 MiB for a task's sandbox, and nothing for a stream's. Only the worker knows a function's measured memory, and the launcher's sizing of heaps ignores it. Up to 8 idle sandboxes are not counted.
- The generated flows call one function, and by default the test has one seed.
- The planner assumes 12 ms a call, 5 µs a key and 100 ns a cell, whatever the function does.
