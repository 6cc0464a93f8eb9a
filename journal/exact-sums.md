# Exact cross-sectional sums, and a sliding order that failed

This continues [staged-executor](staged-executor.md).

## Problem

The stages had gained little, and the next guess was that the released orders of additions cost too many instructions. A
kernel may change bits only if it gains 3 times, and only for new submissions. Two candidates were built.

Profiles of `DeskFlowBenchmark --task-windows 1300` were flat, except in the risk class:

| class | largest items |
|---|---|
| risk | statistics' graphs 28%, `mergePair` 17%, copying revised vectors and results 14% |
| interactive | `mergePair` 9%, `ts_ewma` 6%, reading 10%; no other loop has 4% |
| large | ranks 24%, the panel 23%, reading 15%; no loop has 5% |

Times are thread CPU times on a virtual AMD EPYC whose flags are those of Zen 4. Its load average was 30 to 350 on 32 vCPUs, and equal code
varied by 2 times between runs. Only figures that alternate in one JVM are compared, unless stated.

## `cs_sum` and `cs_mean`: chosen

A step revises about 40 bars, and each was summed again in key order. An exact sum has no order, so a revision replaces one value.

| option | outcome |
|---|---|
| Fixed point relative to the bar's greatest value, as in a [panel](panel-sums.md) | Not built. A revision can change the scale, and the result is less accurate than an exact one |
| Partial sums at every 256th key, with equal bits | Not built. A changed value changes all later partial sums |
| An exact sum in digits of 32 bits, divided and rounded once | **Chosen.** Vector passes extract about 40 bits of all values at a time. It needs a copy of each retained row, for the replaced values |

Language versions 4 and 5 alternated over `MarketBars` with 8,000 keys and 2% revisions. The figures are microseconds a bar with
the reading of the input: the least, the median and the greatest of 9 intervals.

| flow | version 4 | version 5 | gain |
|---|---|---|---|
| `ts_sum(cs_mean(x), 60)` | 325, 396, 553 | 60, 107, 133 | 3.7 |
| `ts_sum(cs_sum(x), 60)` | 279, 332, 494 | 65, 83, 146 | 4.0 |
| `cs_sum(ts_sum(cs_mean(x, by = sector), 60))` | 2,394, 2,840, 3,636 | 581, 678, 1,193 | 4.2 |
| `cs_mean(x)`, which is never revised | 15, 16, 17 | 15, 17, 19 | none |

So the gain of 3 times holds under a lookback only. A flow without one gets a new id, and an exact value at the same cost.
The statistics' graphs fell from 28% to 14% of a risk run. The rest is their two computations of the returns.

The first version looped forever on subnormal values, which `ExactSumTest` found.

## A sliding order for `ts_std`, `ts_corr` and `ts_beta`: failed

Keep the aligned blocks, but add the single bars before them from the newest on, and those after them into a state of their
own. Consecutive lookbacks then share all but one addition to each state, and a revision still costs O(log n). The last division
also needs no division by the count. Figures are nanoseconds a cell of `ts_corr` over 20 bars in a tile, with its last step, from separate JVMs.

| kernel | time | why it was not kept |
|---|---|---|
| released order | 11 to 13 | |
| suffixes and prefixes of blocks of n bars, one pivot, written for tiles alone | 1.6 | It sums n terms in sequence, costs O(n) for a revision, and needs 8 rows for each bar of a live stream's lookback. The loop also ignored a null pivot |
| an interpreter with one loop for bars, blocks and outputs | 36 and more | C2 allocates the vectors of a state that an iteration can leave unchanged. With that avoided, a mean still took 2.6 against 1.8 and its division |
| one method for blocks and then bars | 16 and more | C2 allocates vectors once a method has 18,000 nodes, which is about 10 loads and 60 operations before its stores |
| one method for bars and one for states, for rows and tiles | 7.7 | 1.7 times is below the limit |

The last kernel has 110 vector operations for a cell of 8 keys, and about as many scalar instructions again. Its disassembly shows
bounds checks, and addresses that C2 spills into vector registers. Those come from serving rows and tiles with one method. I
expected 3 ns from the operations alone. Code for tiles alone might reach that, but would repeat the arithmetic. Rows and dense
revisions would gain little, so the desk's flows would not notice. For sums, loops for tiles alone took 0.8 ns against 1.8 and the division.

## Changes with equal bits

| change | effect |
|---|---|
| The last step of moments, `min_count` and divisions are vector loops. C2's own loops have scalar iterations at both ends of each batch of 512 | the last step of `ts_corr` took 5.3 ns; not measured by itself afterwards |
| A grouped statistic's revisions are listed by group, and applied in one loop | 9% to 4% of a risk run |
| A stage loads the cache lines of its results before it stores them | 6% to 5% of a risk run; not established |
| Plans with 6 lookbacks for each input and result are staged from 16 MiB on | 65 rolling features: medians of 6.8 s by rows and 3.1 s in stages; with 2% revisions 6.5 and 4.5 s. The machine was saturated, and earlier runs at a lower load differed by 1.1 times |
| Reductions with equal lookbacks share their list of parts | not measured by itself |

Staggering the lengths of a tile's arrays, against conflicts in the level 1 cache, changed nothing.

## Against release 0.5.0

8a9f46a4 and b0c2cb21 alternated three times on another 32-vCPU machine, with all cases of a trial at once. The classes are the mean
core-seconds of `DeskFlowBenchmark --task-windows 1300`. The workloads are medians of `compare_engines.py`, for all nodes.

| case | 0.5.0 | now | Polars | times Polars' speed | target |
|---|---|---|---|---|---|
| interactive, 100 runs | no result in 105 s; 0.46; 0.42 | 0.49; 0.40; 0.44 | | | |
| risk, 8 runs | no result in 105 s, twice; 4.4 | 4.2; 4.0; 5.0 | | | |
| large, 4 runs of 20 sessions | 8.9; 9.0; 8.0 | 7.7; 7.7; 8.7 | | | |
| one sector-neutral factor | 2.4; 1.8; 1.4 | 1.0; 1.0; 1.1 | 0.65; 0.71; 0.87 | 0.64 to 0.82 | 2 |
| 12 alphas | 8.4; 11.2; 8.1 | 7.4; 6.5; 6.5 | 10.5; 9.7; 11.3 | 1.4 to 1.7 | 2.5 |
| 65 rolling features | 12.8; 9.6; 9.3 | 4.5; 4.4; 4.7 | 16.5; 12.9; 15.1 | 2.9 to 3.7 | 22 |

**No gain of the evaluator over 0.5.0 is established in the three classes, and all targets are missed.** The workloads also include the
other changes since that release. The minute class failed in both commits, with a heap of 14 GB.

## What is left

- The evaluator takes about 0.1 s of the sector-neutral factor and 0.8 s of the 12 alphas. Their targets depend on publication.
- A risk run in stages costs about what 0.5.0's rows did. With exact sums, rows may now be the faster executor for it:
  `DeskFlowBenchmark --class risk --compare --verbose` tells. Only its first, cold run finished on the loaded machine: 5.5 s by rows and 2.6 s in stages.
- `mergePair` is 25% of a risk run, and its bookkeeping 10%. A global argument makes the same blocks stale in every tile, so
  those merges could be listed once. Masked operations and states in one array took 6.2 ns against 9.3 in a prototype, but change a
  result whose deviation overflows.
- The two statistics of a risk flow could share one graph, which would save about 6%.
- Ranks and the panel are unchanged. I found no algorithm with fewer random accesses than the two counting passes.
- No test reaches the fallback to rows after a task with states has already published windows from stages.
