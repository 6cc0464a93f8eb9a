# Vector instructions in stage 1

## Problem

Stage 1 was half of the workers' CPU time in `intraday` and two thirds in `daily`. [batched-folds](batched-folds.md) had declined
the Vector API, which the evaluator's kernels now use anyway.

## Method

As in that entry: a class loader for each variant in one JVM, taking turns, over the mapped segments of the benchmark's 100
million rows. All variants gave equal checksums of all blocks. Figures are thread CPU-seconds of the passes after the first, at
a load average of 40, and compare only within a column.

| Variant | `intraday` | `daily` |
|---|---|---|
| before | 1.06-1.44 | 0.73-0.90 |
| decoding straight into the table, sums in registers, extremes by compare and blend (65d34ed) | 0.89-1.17 | 0.50-0.65 |
| and no division by a scale of 1, and vector reductions for each cell | 0.87-1.24 | 0.50-0.67 |
| and the steps of 64 entries of the revision index found in one loop | 0.87-1.25 | 0.56-0.64 |

Only the first change was kept. Its three parts were not timed alone. Before it, extremes were 14% of a `daily` scan, sums 17%
and decoding 26%; after it, 8%, 15% and 25% of the smaller total.

Decoding a short run now costs one vector, so the windows that spanned keys are gone. The proof that a sum is exact became a
test of the smallest magnitude, which takes integer instructions. A batch whose magnitudes span more than about 35 bits takes the
older loop.

Wrong guesses: the profile blamed the division and the table lookups of the revision index, but removing the one and
overlapping the other changed nothing. Both samples probably stand for waits on memory.

## Buckets (1237d0c)

A scan of one bucket of keys merged, listed and hashed all keys, and decoded 2,048 rows around each of its runs. It now selects
its keys from each segment's table first. The gain was not timed alone.

## Roofline

The floor of 0.4 s for `intraday` in [segment-scan](segment-scan.md) stands, and the best pass took 0.87 s. Of that, sums are 22%,
bar boundaries and their cache misses 20%, the revision index and its order 16%, emitting and building blocks 17%, and decoding 14%.

Five times the speed of Polars leaves `intraday` 2.4 CPU-seconds on 8 cores, and it takes about 3.1. Stage 1 is now a third of that.
Before this change, a profile had 0.6 in stage 2, 0.4 in the workers' transfers, 0.7 in the stores and 0.15 in the coordinators.
