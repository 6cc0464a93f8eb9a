# Failures as values in the plan

## The problem

A kernel that throws fails whichever evaluator computed the cell. Which cells are computed depends on masks, on column blocks that reach beyond a run, and on spare slots. So [a plug-in's exception](bugs/bug-mask-hides-plugin-failure-in-batch.md) failed a replay but not its batch run. Refusing [a large int64](bugs/bug-large-int64-is-rounded.md) in the segment decoders would have had the same fault.

## Options

Only the last of each list was built. The others were rejected by reasoning, without measurements.

| For a plug-in | Outcome |
|---|---|
| An exception gives null | The modes agree, but an operator's bug silently changes results |
| No masks, and every call counts | Batch runs that succeeded would fail, and blocks beyond the run still differ |
| A NaN payload through every kernel | Kernels, sparse blocks and the detection of changes do not keep payloads |
| A second node that repeats the call and returns only its failure | Doubles the calls |
| **A reserved finite number, and a flag node for each later node** | Flags are built from `if`, `coalesce`, `ffill` and `cs_max`, so the invariant that no cut changes a result covers them. No kernel, block or checkpoint format changed |

| For an int64 | Outcome |
|---|---|
| Exact values | Results are float64. Exact comparisons alone would give one flow id two results, or change the ids of all flows over sizes |
| Refusing by the column's type, or by statistics at submission | The first refuses ordinary sizes. The second misses a value that arrives while a stream runs |
| The flags of plug-ins | Doubles every node after `cs_rank(last(t.volume))` on ordinary data |
| **One test for each aggregate, carried over its lookback** | Stricter than needed, because a filtered key counts too. Its cost does not grow with the flow |

The test is per key. A `cs_max` before the lookback would be cheaper to carry, but could not be split into buckets of keys. Each such check is written as a mask, so that a masked flow reads it from a sparse column and stays narrow.

## Cost

`FlowKernelBenchmark` over 3,000 keys, with its volume column declared as float64 and as int64 in turn. The machine was busy, so the figures are noisy. Each is the median µs for a bar, in three runs. The result hashes were equal.

| Flow | float64 | int64, with the check |
|---|---|---|
| Alpha158 | 8,392; 10,726; 9,076 | 10,120; 10,698; 8,158 |
| only `ts_max(last(p.volume), 20)` | 37; 48; 50 | 79; 61; 49 |

The flags of plug-ins and the added aggregates of comparisons between records were not timed.

## What I had not expected

- `predict` had the same fault for a version with another feature count. A test with shared columns showed it.
- Plans with one flow id can now have different aggregates. Live workers named a series by the flow id, and now use the hash of the definition.
- A number cannot carry an exception's text. A flag holds the text's hash, and each worker keeps its last 4,096 texts. If another worker computed the column, the message names the operators and suggests a replay.
- The CPU and heap limits [are not values](bugs/bug-discarded-plugin-call-fails-run.md). An operator that never returns would cost 2 s for each key and bar before the first window could fail.
