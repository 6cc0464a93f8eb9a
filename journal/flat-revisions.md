# Revisions as lists of cells, and what limits the evaluator

This continues [exact-sums](exact-sums.md). No result bit changed.

## Problem

Evaluation was the largest part of the typical and of the slowest interactive run. The goal was the gain of the hand-written
prototypes, which is 2 times on daily flows. **It was missed:** interactive runs gain 1.15 times, risk runs 1.3 and large runs 1.1.

Profiles of generated flows on one thread, before the changes:

| class | shares of the evaluator's time |
|---|---|
| interactive | sparse revisions 31%, cross-sections 15%, reading bars 12%, `mergePair` 12%, other merges 11%, element-wise kernels 9% |
| its slowest runs, with `ts_beta(ret, cs_mean(ret), n)` | `mergePair` 55% |
| risk, in stages | `mergePair` 23%, listing and replaying revisions 24%, the statistics' graphs 12% |
| large | ranks 31%, the panel 24%, element-wise kernels 10%, reading bars 10% |
| 65 rolling features | merges 51%, their last steps 15%, element-wise kernels 12% |

## Method

The machine was a virtual AMD EPYC (Zen 4) at a load average of 60 to 170. Versions that alternated run by run in one JVM differed by 30% on
equal code, which hid every change below. So each version ran in its own class loader and continuation, on one thread that switched
between them every 24 windows. Near-equal versions then agreed within about 3%, and a checksum compared their results. The harness
was a scratch copy of `DeskFlowBenchmark`, with tasks of 140 windows for interactive flows and of 210 for risk flows.

## Result

Mean CPU milliseconds of a run, for 2b7a19f1 and 43b9d197 with the last change of the next table. The latter still shared rows.

| case | before | after | gain |
|---|---|---|---|
| interactive, 60 runs for each of three seeds | 363; 325; 346 | 315; 288; 297 | 1.15; 1.13; 1.16 |
| their 90th percentiles | 950; 816; 808 | 770; 643; 686 | 1.23; 1.27; 1.18 |
| their slowest runs | 1,309; 1,363; 2,971 | 1,277; 1,375; 2,745 | 1.02; 0.99; 1.08 |
| interactive, 40 runs of a fourth seed | 364 | 327 | 1.11 |
| risk, 10 runs of 420 windows | 2,532 | 1,930 | 1.31 |
| large, 4 runs of 6 sessions | 3,591 | 3,340 | 1.08. One of the runs, which scanned new bars, was 6% slower |

One trial of `compare_engines.py` at e526ac50 gave 0.50, 1.9 and 4.6 times Polars' speed, against 0.64 to 0.82, 1.4 to 1.7 and 2.9 to 3.7 in
[exact-sums](exact-sums.md). The machine and the number of warm-ups differed, and the commits did not alternate, so neither the loss
nor the gains are established. None of the changes below applies to the stages of the rolling features.

## Each change

| change | case | gain |
|---|---|---|
| A node's sparse changes are one list of cells, and a reduction merges the revised cells of all blocks of a level in one call | the fourth seed | 1.02 |
| The sums of a cross-section's moments take one vector pass for each variable | the fourth seed | 1.02 |
| A revised fit writes its group without a comparison, and a bar with 1/32 of its slots changed is dense for the list's readers | `ts_sum(cs_demean(ret, by = sector), 33)`, with all other changes | 1.6 |
| A merge takes the parts of its first block if that is not cached. That halves the merges of blocks under dense revisions | the beta on the market, 3,900 keys; 1,400 keys | 1.17; 1.05 |
| Stages from 48 MiB of saved state on, if a statistic has `by`. Shared columns had taken such flows below 96 MiB | the three risk runs that this moved to stages, with all other changes | 1.7 to 2.4 |
| The choice of stages counts only the keys that a mask selects | one interactive run, alternating run by run | about 1.9 |
| A shorter loop gathers cells, so that more cache misses overlap | | not measured by itself |
| A panel's ranks are only codes, which vectors encode and decode; no order is copied or kept before a rank's first revision; the expression around such a rank is not computed | large | not measured by themselves |

I expected 11% from the lists, because a bar's set costs about 150 instructions for one or two cells. Most of that time was
the cache misses under it, two for each cell: the row's length and the element. The lists at first made a restated `cs_demean` slower,
since a group's revision became thousands of cells.

Rows do not beat stages on risk flows. With the same columns, nine warm runs that the old limit staged took 1.3 to 2.3 times as long by rows.

## What failed

| attempt | outcome |
|---|---|
| Nodes without retention share rows by liveness, so that a write finds its row in the level 2 cache (f64112a2) | 327 ms against 320 without it. Removed. I had estimated 15% from the bytes that a step touches |
| Vectors of 256 bits for the four interleaved sums | `mergePair`, which has none of them, became 2.6 times slower. A second shape probably mixes the type profiles of the Vector API's own methods. The sums use four lanes of the usual shape |
| Stages for the beta on the market in an interactive flow | 1.2 to 1.4 times slower |
| Tiles of 128 or 256 keys for blocks that each step revises; no tiles; prefetching a tile's bars | 1.36, 1.13, 1.02 and 1.14 times slower |
| Copying a block's row before gathering the selected keys | 5% slower, or 2% faster with one pass over the slots. Reading runs at about 14 GB/s |
| Digits of 10 bits in the radix sort; no increments in its first scatter; its two counts in separate passes | 7.0, 7.9 and 7.6 ns a value against 7.2 |

## What stands in the way

`mergePair` on rows in the level 2 cache, in nanoseconds for one vector of keys, as the least and the median of 30 rounds:

| merge | time |
|---|---|
| 8 bars, as released | 59, 75 |
| the same in a loop for bars alone | 49, 58 |
| with masks, which changes a result whose deviation overflows | 42, 55 |
| assuming no null | 24, 31 |
| two blocks | 30, 42 |
| only storing a state | 10, 12 |

A step changes the market's mean in about 40 of the last 64 bars, so each key merges all of those again. Equal bits leave at most 1.3 times
in that kernel, with its arithmetic written twice. I estimate that a quarter of the vectors have a null among 8 bars, so a fast path
without nulls would gain about as much. A gain of 3 times needs sums that a revision updates in place, such as the fixed point of a
[panel](panel-sums.md), with a scale for each key and lookback. That was not built.

Reading bars is 17% of an interactive run in short tasks, at the memory's speed, and no other loop than `mergePair` has 5%. The released order of merges gives a short lookback about 9 merges for each value,
where a sliding sum needs 2, which rules out the target for the rolling features.

## What is left

- A revision under `cs_rank` rewrites the bar's ranks with a scalar scatter. Vector comparisons with the old and the new value could update them.
- A stage lists the stale blocks of a global argument again for each tile, and does not take the parts of a first block.
- A restarted worker with C2 still runs its kernels emulated until they are compiled: see [scalar-kernels](scalar-kernels.md).
- No test makes a column fall back from stages to rows, which now takes a new reservation.
