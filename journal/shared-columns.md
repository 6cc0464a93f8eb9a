# Fragments and shared columns

## Problem

In 0.3.0 one evaluator computed a whole flow for all keys. A five-year run of the desk's `positions.flow` took 2 to 5
core-seconds on one thread, although its library (liquidity, universe, volatility) is the same in every run and its universe
has a fifth of the keys. `seasonal.flow` needed 4 GiB in one heap and was refused.

All times below are one thread's CPU time over 8,000 keys, on a 32-vCPU machine whose load average was 20 to 70. Equal code
varied by up to 1.5x, so only the large ratios are established. `bin/benchmark DeskFlowBenchmark` repeats them.

## Design

The evaluator is unchanged, but it gets a smaller plan and fewer keys. A cut replaces a node with a leaf that is read like an
aggregate, and a column's block is a bar block. So the cache, the owners, the transport and the readers serve both.

| choice | alternatives | reason |
|---|---|---|
| A column keeps its revisions up to a rounded retention | only first releases | `ts_mean(cs_zscore(in_universe(x)), n)` restates the universe. Without revisions such a run recomputes `ts_median` for all keys, and it would set the p99 |
| Only key-bound or global nodes are cut | a value for absent keys in each block | an absent key is then always null, and nothing else is needed. The other nodes, such as `is_null(x)`, are cheap |
| Demand is a set of keys for a whole task | a set for each step, or a marker for uncomputed cells | rows stay dense, so no kernel changed. The set follows from the rules that already make an expression key-bound |
| The gateway chooses what is shared | each worker | all tasks of a run agree, admission knows the memory, and a sweep is known whole. It costs 1.5 to 3 ms a run |
| Share once the time spent equals the time to store | share at the second use | a narrowed run costs a quarter of a column over all keys, so sharing a signal that two analysts happened to write made the second run slower |
| Buckets hash the keys, and have their own bar blocks | ranges of keys; gathering from whole blocks | a hash needs no list of keys. Whole blocks would make every worker hold every bar |

## What each change gained

| change | commit | case | before | after |
|---|---|---|---|---|
| Masks alone (`--cuts none` against `unshared`) | 7554a19, measured at 3e21356 | mean of 50 generated interactive runs of 1 and 5 years, side by side | 1.88 s | 1.21 s |
| Sharing (`unshared` against `all`) | the same | the same, with the purchases of columns | 1.21 s | 0.45 s |
| Both | 7554a19 | the five example signals over 5 years, after six runs | 2.0 to 4.9 s | 0.27 to 0.56 s |
| Splitting | 7554a19 | `seasonal.flow`, 20 sessions, nothing cached | refused | 48 s |
| 16 buckets instead of 64, and a window's revisions in one pass | df2dee8 | generated minute flows with cached bars | not measured alone | 2.5 s for 5 sessions, 15 to 36 s for 20 |
| Revisions under `time_of_day` wait until a window reads them, with the vector kernels | bc14e42 | the same at 2,000 keys, times four | | 1.2 to 1.6 s for 5 sessions, 8 to 30 s for 20 |
| Keys for each 16 steps instead of each block | 1bc04c5 | keys evaluated for a universe of 3,000, with tasks half as long | 4,150 to 4,830 | 3,200 to 3,950 |

Over the generated interactive mix, with the purchases of columns, the mean was 1.02 s before the
[kernels' changes](vector-kernels.md), 0.64 s after them, and 0.43 s (median 0.23 s) after the narrower keys and the threshold in `cs_top`.

## What failed, and wrong guesses

- **Cheap restated columns.** The first policy shared `close` and `lag(close, 1)` with retentions of 64, 256 and 1,024. It assumed
  that a narrowed read costs 0.3 of a row, but a gather of a quarter of the keys loads nearly every cache line. One purchase took
  2.7 s in a run that otherwise took 0.4 s. A read now counts 0.7, and a restated column must save three times its cost.
- **64 buckets of 64 MiB** were meant to fit the caches. Each bucket repeated the key tables' union and hash for every block, and a
  search for revisions in every block at every step: over half of the time.
- **Splitting by the whole plan's retentions** cut `move(n)` out of `pooled.flow`, because another reader retains `price` for
  1,970 bars. A cut is now confirmed on the column's own plan.
- **Deferred revisions** first lost an element-wise node's listed cells. The nested-flow fuzzer found it only after it was taught
  to generate chains under `time_of_day`, so `bin/check-mutations` now removes that step.
- **Falling back to a private plan when a purchase is late** was not built. The costly purchases are restated columns, whose private
  evaluation costs about as much as a block, so waiting and then falling back would only add the two.

## Left

A minute flow whose long lookback is its own still evaluates 26 sessions of every bar for all keys, at about 1 to 4 ns for each cell and
node. Its intermediate nodes retain all 26 sessions, although no revision is older than five. A restated cross-section or a panel is not split.
