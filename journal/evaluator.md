# Stage 2: the evaluator

## Problem

The first evaluator (9a73933) had today's structure: a ring of rows for each node, sets of changed
slots, and reductions over cached power-of-two blocks. `OperatorBenchmark` showed 84 to 111 ns for an
output value of the factor library, against a goal of 33, and up to 6,600 ns for one operator.

Figures are CPU nanoseconds for a key and window with 8,000 keys, unless stated, and include about 5 ns
of result assembly (16 at first). The 32-vCPU machine had a load average of 30 to 350 from other work,
and equal code varied by up to 1.7x. Variants ran side by side where possible. Differences below about
20% are not established.

## A wrong result, found by reading

A node skipped its cache invalidation at steps where it had no bar to compute. Such steps exist only
when a window has several bars and the flow uses `first_release`, and a stale block is reused only if
the lookback spans several windows. The random flows had not produced that shape.
`IncrementalEvaluationTest` now compares every operator with an evaluation from scratch. It fails on
9a73933, and the fix is in a9678a5.

## What the JIT vectorizes

Nanoseconds an element on JDK 25 with AVX-512:

| Loop | Time |
|---|---|
| add, divide, `Math.signum`, `Math.min`, a cast to `int` and back | 0.16-0.26 |
| a conditional expression | 0.5-0.9 |
| a mask from `doubleToRawLongBits`, which the first kernels assumed to be vectorized | 0.9-1.9 |
| `StrictMath.log` | 10 |

`-XX:+UseVectorCmov -XX:+UseCMoveUnconditionally` vectorized `a < b ? a : b`, but no null test. So
comparisons are arithmetic on `signum`, and where `min_count` is n, nulls simply propagate.

## Changes

Each row is the case that the change targets, at 2% revisions. The rows of a9678a5 were measured
together, so they include the first row's 11 ns.

| Change | Commit | Case | Before | After |
|---|---|---|---|---|
| Copy the keys of consecutive slots together | a9678a5 | `x` | 16 | 4-7 |
| Propagate nulls; add single bars without a full merge | a9678a5 | `ts_corr`, 20 | 82 | 39 |
| Cholesky on rows, across keys | a9678a5 | `ts_forecast`, 20 | 255 | 77 |
| Casts instead of masks | a9678a5 | `ts_rank`, 20 | 183 | 16 |
| Sorted samples, updated across keys | a9678a5 | `ts_median`, 20; 250 | 337; 3,974 | 56; 454 |
| Own `log` and `exp` | a9678a5 | `log` | 27 | 8 |
| One element for a global node | a9678a5 | `ts_std(cs_mean(x), 250)` | 836 | 115 |
| No history under `first_release` | a9678a5 | `ts_mean(first_release(cs_rank(x)), 20)` | 801 | 15 |
| Radix sort of 22-bit keys; revised rows compared by `Arrays.mismatch` | a9678a5 | `ts_mean(cs_rank(ts_sum(x, 20)), 20)` | 921 | 334 |
| Null tests without branches | 6d56086 | a daily alpha on `END_OF_DAY`, ms a run | 2,687 | 1,750 |
| Revisions applied in batches; no division in the ring | 6d56086 | `intraday`, ms a run | 668 | 508 |
| `pow` by `exp` and `log`, unless it may be exact | 6d56086 | `pow` | 108 | 19 |
| No counts in blocks that propagate nulls | 6d56086 | factor library, MB | 458 | 388 |
| Smallest block of 8 bars for those | 6d56086 | factor library, MB | 388 | 279 |
| Merge revisions into a cross-section's order | 2bc7ed4 | `cs_rank(ts_corr(cs_rank(x), cs_rank(y), 5))` | 205 | 98 |
| Four bars in one pass over a moment state | e7d06fb | the desk's flow with `ts_corr` of ranks, best of 4 | 383-437 | 322-325 |

Merging revisions took 10 to 25% off the two desk flows that rank under a lookback, and nothing off the
other two. Blocks of 8 may cost those flows about 8%, because they recompute several whole bars a
window. I kept the memory.

## What failed

The first three were replaced before they were committed.

- **One sorted array for each key** for medians: 99 at n = 20 and 1,570 at 250. Each probe of its
  branch-free binary search waits for a cache miss. Shifting all n rows across keys does more work, and
  streams.
- **Batches of one bar's revisions:** no gain. Blocks order a step's revisions by key, so a batch held
  about one.
- **Binary search to insert a revised member:** no gain over sorting again. A linear scan mispredicts
  once for each change, not 13 times.
- **Smallest blocks of 2 bars, a single level of 4 or 8, dense thresholds of 1/4 and 1/24:** medians of
  530 to 622 ms on `intraday`, against 508 to 565 for the default. No difference.
- **Tiles of keys,** to keep the state in the cache: not built, because 2,000 keys cost no less for each
  key than 8,000 (factor library: 32 against 21).
- **Transparent huge pages:** 682 to 566 ms on `intraday` once, and 603 to 565 another time.
- **Prefix and suffix states** (constant work for a bar): rejected on paper. A revision costs n bars,
  and rebuilding the suffixes of an hour's lookback would stall one live window for tens of milliseconds.

Synthetic bars misled me: their nulls were rare enough to be predicted. On generated ticks, one
conditional expression was 17% of the profile. `EvaluatorBenchmark` exists for that reason.

## Roofline and what is left

A window of `intraday` reads about 55 rows that are not in the L2 cache: 44 ns a key at 10 GB/s. I
estimate 0.75 revisions a key, each touching 14 more cache lines, which adds about 30 ns. That is 0.24 s
for the run; it took 0.32 s at best, and 0.5 to 0.9 s under the heaviest load. The first
evaluator took 1.7 times as long beside it. My first estimate, 0.08 s, counted only arithmetic.

The slowest remaining cases recompute a whole cross-section for every revised bar (`panel_forecast` over
250 bars with revisions at 60 different ages), or do O(n) work for a cell (`ts_quantile`, `ts_rank`).
Not tried: evaluating lagged nodes only when they are read.

[evaluator-desk-flows](evaluator-desk-flows.md) continues from here.
