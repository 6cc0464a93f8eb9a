# The slowest operators

This continues [evaluator-desk-flows](evaluator-desk-flows.md), again without changing a result bit.

## Problem

`OperatorBenchmark` showed four gaps: medians under another lookback, `ts_rank` and `ts_median` over 250
bars, `panel_forecast` with revisions, and the factor library with encoding (target: 33 ns a value).

Figures are CPU nanoseconds for a key and window, with 8,000 keys and 2% revisions unless stated. The machine
had a load average of 15 to 65, and a memory-bound case varied by up to 3x even on reserved cores. Versions
alternated on one thread, each in its own class loader, and figures are medians of 11 rounds. Those marked *
are from separate JVMs, where differences below 1.5x are not established.

## The benchmark flattered the long median

Its rows repeated every 251 bars, so a sample of 250 regained each value one bar after losing it:
`ts_median` took 102* over 250 bars and 169* over 200. The period is 509 from 807c954 on. The benchmark also
has only windows of one bar. With five, all keys moved their samples one at a time, which was the largest gap
that could be closed.

## Changes

| Change | Commit | Case | Before | After |
|---|---|---|---|---|
| Move all samples by whole rows | d20d795 | `ts_median(x, 20)`, windows of 5 bars | 364 | 63 |
| | | `ts_mean(ts_median(cs_zscore(x), 20), 20)` | 1,907 | 740 |
| Load a revised key's values before the unpredictable branches, so that the cache misses overlap | d20d795 | `ts_mean(ts_median(x, n), 20)`, n = 20; 100 | 143; 292 | 101; 191 |
| No second comparison of a row that was just replaced | d20d795 | `ts_median`, 5; 20; 60 bars | 26; 40; 71 | 19; 34; 62 |
| Four rows in a pass when `ts_rank` skips nulls | 51ba435 | 250 bars, `min_count = 2` | 314 | 132 |
| Hash each column right after copying it, instead of a whole window of 8 MB | 6e53931 | encoding the factor library, three pairs of JVMs | 11.4; 13.1; 14.0 | 10.3; 9.7; 10.3 |

The rows of d20d795 were measured together, so the first three include the fourth's 6 to 9 ns for each computed bar.

A profile put 80% of the encoder in SHA-256, so I first left it alone. Timing the hash of a cached array beside it
(7.5 ns) showed that part of that time was cache misses. Chunks of 32 to 512 values were no faster than columns.

## What failed

- **A stateless sorting network** over tiles of keys (ad2efd2; removed in d20d795). Nested medians went from
  161* to 76*, and from 880* to 275* at 20% revisions. But a plain median went from 33* to 45-60* over 20 bars,
  and from 55* to 226* over 60. I had estimated 0.07 ns for a comparison. The JIT's loop takes 0.15 ns
  alone and about 0.4 ns in the kernel. Using it only for revised bars would add a third design of 170 lines.
- **Replacing one sample's value without branches:** 255* against 138* over 60 bars at 20%. It touches every row.
- **Loading a sample as n replacements,** which is less code: 322* against 846* over 20 bars, but 3,716* against
  1,851* over 90.
- **Revising all keys once 1/24 of them changed:** 15% less than the old code over 20 bars at 7%, and 3.7x more over 100.
- **Alternating the order of `ts_rank`'s rows,** so that the cache keeps some: no gain in three pairs of runs.
- **Summing values and squares in one loop,** and **copying runs of consecutive members:** 4% and 7% of
  `panel_forecast`, and the second nothing with 3% nulls. Copying runs into results did not change the factor library.

## Roofline and what is left

- `panel_forecast`: the benchmark revises nearly all of the last 60 bars in every window. The released bits add
  a bar's members in four interleaved chains, so a changed member changes every later partial sum, and each
  revised bar is summed again. Its loops add up to about 35 µs a bar with the rows in the cache, or 260 ns a value,
  against 480 to 790 measured. Sums over a tree of key ranges would remove the factor, but need a new kernel version.
- `ts_rank` over 250 bars reads 2,000 bytes for each value: 100 ns at the 20 GB/s that one core got at best. Sorted
  blocks of bars would read about 18 cache lines instead of 31, which did not seem worth another cache with revisions.
- The factor library's profile is flat. Encoding is about 25% (SHA-256 alone takes 5.5 to 7.8 ns a value),
  revisions about 18%, and no loop has more than 6%. The other cores' load decides whether it meets its target.

## Checking

Reading every kernel and node state against the operator reference found no wrong result. `KernelRangeTest` compares
every operator with the reference on ties, signed zeros, non-finite inputs and overflowing differences, in rows
that are long enough for the vectorized paths. It found none either.

Running operators at the language's limits over 3 keys found that the memory estimate omitted a panel's moments:
64 regressors over 5,000 bars took 346 MB against an estimate of 1 MB, so admission would have passed a flow that
exhausts a worker's heap.

## Later: shapes, weights and wide reads

`ts_skew` and `ts_kurtosis` read their whole lookback twice. As a reduction of the sums of four powers around a pivot, they went from 1,260 and 1,410 ns to 64 and 68 ns over 250 bars, and from 93 and 128 ns to 26 and 37 ns over 20 (separate JVMs). The earlier kernel scaled its deviations, and so had a wider range; the new one is null outside about 1e-70 to 1e75. The bits differ, hence language version 3.

Weighted forecasts take as their pivots those of the part with the greatest weight. With the first observation, a row of weight 1e-30 and value 1e9 cost the reference evaluator its accuracy, which a test showed. A weighted panel sums a revised bar again, and took 190 ns against 34 ns without revisions.

`OperatorBenchmark --expressions` then timed 16 inputs that nothing was tuned to: thousands of groups, half nulls, ties, trends and underflow. With 2% revisions, none took over 240 ns. The worst of all cases are a quantile over a revised cross-section (1,300 ns) and, at 20% revisions, a lookback over `ts_rank` or `ts_corr` (1,100 and 1,400 ns). A better hash for the pairs of `by = [a, b]` changed nothing (150 ns).

Reading 160,000 rows of a dataset took 1.4 s with 100 columns and 7.4 s with 300, because each key's few rows looked up every column by name. Indexing the columns and decoding across keys gave 1.1 and 3.1 s. Copying by column gave 2.4 s for 300, and omitting the flags of columns without nulls 2.0 s. An export went from 6.0 to 1.6 s by gathering each segment's rows at once.
