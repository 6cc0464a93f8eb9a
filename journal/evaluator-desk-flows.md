# Stage 2 on the desk's flows

This continues [evaluator](evaluator.md). The goal was to make the desk's flows 3x cheaper than in
c918ec4 with the same result bits. **It was missed:** see [Result](#result).

## Problem

Stage 2 was 76% of the workers' CPU under the desk's load. A daily window of 8,000 keys cost 0.7 to 2.7 ms
and a minute bar 0.2 ms. A task of 128 windows allocated 28 to 75 MB. The profile was flat: no method had
more than 6% of the daily flows. I assumed that those were most of the load; a worker's profile later
suggested that the minute flows are about 45% of it.

Below, d1 to d4 and m1 and m2 are the daily and minute signals in the order of `DeskRun`. Times are thread
CPU time on a 32-vCPU EPYC at a load average of 50 to 110. Equal code varied by 1.7x between rounds, and
separate JVMs side by side once showed no difference between versions that differ by 1.4x. So the
comparisons load each version in its own class loader and alternate them on one thread, and give medians.
Differences below 10% are not established.

## Roofline

Microseconds for one row of 8,000 values:

| Work | Time |
|---|---|
| a vectorized addition: in the level 1 cache; level 2; level 3; from memory | 0.6; 1.2; 1.7; 4-7 |
| a vectorized division; square root; cast to `int` | 1.3; 2.4; 1.5 |
| a gather; a scatter; a compaction without branches | 2.7; 4.4; 5-11 |
| the histograms and two passes of a radix sort; `Arrays.sort` of `int` | 31; 53 |
| four observations of `ts_corr`; one block of it, in the level 2 cache | 14; 9 |

Equal bits fix the order of every sum, and each fold starts at its oldest bar, so no partial sum serves the
next bar. d3 therefore recomputes `ts_corr` for about 7 bars and blocks a window: 460 µs with all data in the
cache. Its 2 sorts, 10 rewritten rows of ranks and about 100 rows from memory bring it to about 1.1 ms. d1
needs about 300 µs, and m1 about 23 rows from memory, or 115 to 160 µs. My first roofline assumed twice the
vector throughput that the machine has, which is why 3x looked possible.

## Changes

| Change | Commit | Case | Before | After |
|---|---|---|---|---|
| The five changes listed below, measured only together | 3bbdbfa | d1; d2; d3; d4, µs a window | 747; 809; 2,165; 685 | 396; 505; 1,513; 469 |
| A pool of rows | 3bbdbfa | MB allocated by a task | 28-75 | 2-4 |
| Merge moments without copying the first state, and fuse their loops | 8ed684e | d3, in three comparisons | 2,057; 1,955; 1,700 | 2,007; 1,700; 1,432 |
| Bands around the quantile | 8ed684e | `ts_median`, 250, ns a value at 2% | 734 | 56-108 |
| Four comparisons in a pass, without casts | 8ed684e | `ts_rank`, 250 | 409 | 198 |
| Selection instead of a sort | 8ed684e | `cs_top` under `ts_mean` | 306 | 130 |
| Read parts one at a time; count in the pass over the bits | 2e540dd | `daily`; `intraday` as 8 tasks, µs a window, against c918ec4 | 1,953; 1,804 | 1,447; 1,341 |
| Vectorized split in `log` | 9311371 | `daily` as 8 tasks | 1,696 | 1,563 |
| No counts in `ffill` and in sums with `min_count = 1` | 9b6fcf1 | m1; m2, µs a bar; `intraday` | 243; 220; 1,319 | 188; 189; 1,148 |
| Each new bar passes through all nodes | e053616 | m1; m2; d1 in tasks of 16 windows | 261; 213; 1,107 | 250; 206; 1,048 |
| Short samples as integer ordinals | 3125d6e | `ts_median`, 20 | 55 | 25-34 |
| Sort at once where rank moves were last abandoned | 3125d6e | `ts_mean(cs_rank(ts_sum(x, 20)), 20)` at 20% | 739 | 260-308 |

- A revised rank finds its position from its old rank, moves within the kept order, and rewrites only the
  ranks that it passes. Before, each revised bar was merged and scattered whole.
- The sort's keys come from floats, in vectorized loops.
- Member lists are patched from the last row's, and `cs_zscore`, `cs_demean` and `cs_residual` apply their
  fit to the whole row instead of scattering.
- A `lag` and single-use arithmetic have no rows.
- After a revision that changed most cells, the next 15 are made in place without a comparison.

Loading a rank's order into the cache before long moves (9311371) has no established gain: 2,002 against
2,040 as the median on d3, and 1,555 against 1,230 at best.

## What failed

- **Tiles of keys** (0440c8c; removed in 3bbdbfa). All of a reduction's merges in a window ran on one tile
  after another, so each part was loaded once. d3 took 2,272, 1,970, 1,837 and 1,700 µs with tiles of
  1,350, 2,020 and 4,040 keys and with whole rows. The copies do not overlap the arithmetic, and the JIT
  vectorizes no loop over two `double[]` at different offsets. m1 gained up to 14%.
- **Sparse bars** (ecb499e; removed in c85edc5). About 8% of the keys trade in a minute, so reductions,
  arithmetic and cross-sections worked on the non-null slots only. Those lie in half of a row's cache
  lines, and finding them costs 7 to 15 µs a row. m1 went from 271 µs in c918ec4 to 232, and m2 from 216
  to 247. Generic gathers around the dense kernels gave 267 and 217.
- **Holding all parts' states at once** made m1 and m2 11 to 17% slower than c918ec4.
- **Bands for short lookbacks:** 86 against 46 ns for `ts_median` over 20 bars. So there are two kinds of sample.
- **JVM options:** `ObjectAlignmentInBytes=64`, `LoopUnrollLimit=300` and `UseAVX=2` made no established difference.

I twice blamed the wrong resource for the minute flows. They cost the same for each key with 1,000 keys as
with 8,000, which suggested arithmetic; removing most of the arithmetic changed little, which suggested
memory. Probably both limits are close and overlap. Dropping the counts, which cuts both, did help.

## Result

Medians of seven alternating rounds, in µs a bar with each task's warm-up. They include the faster reading of
bar blocks, which is about 80 µs of a daily window of the desk.

| Version | d1 | d2 | d3 | d4 | m1 | m2 | `daily`, 8 tasks | `intraday`, 8 tasks |
|---|---|---|---|---|---|---|---|---|
| c918ec4 | 1,005 | 827 | 2,223 | 656 | 173 | 141 | 1,341 | 1,262 |
| 3125d6e | 471 | 526 | 1,451 | 379 | 140 | 111 | 1,088 | 1,096 |

That is 1.7x for the daily flows and 1.25x for the minute flows. d1 and d3 are within 1.6x and 1.3x of the
estimates above, and m1 is within its range. `DeskFlowBenchmark`, with a JVM for each version, gave
overlapping ranges for d3, d4 and m2.

## Checking

`EvaluatorFuzzTest` runs random, directly nested flows over up to 1,500 keys with ties, extreme values,
revisions, listings and delistings, and compares a live evaluator with batch tasks. A scratch driver also
compared each case's hashes with c918ec4's: about 15,000 cases over all versions, of which 6,000 ran on the
last. It found two index errors in my changes before they were committed, and no defect in c918ec4. 1,200
more cases of `EnginePropertyTest` agreed with the reference evaluator.

Of nine defects that I planted, that driver found eight within 40 cases. The ninth, in the spare slot of a
stale block when rows widen, survived 1,000.

## What is left

- The Vector API could merge all parts in registers: 30 row accesses instead of about 155 for a bar of
  `ts_corr`. I estimate 1.4x overall. It is an incubator module and is slow until C2 compiles it, so I did
  not try it.
- Minute bars stored as lists of cells instead of rows: estimated 2x for m1 and m2.
- Caching the unrevised prefix of each bar's fold: estimated 8% of d3.
- `ts_rank` reads all n rows. `panel_forecast` sums a whole cross-section for each revised bar. A quantile
  under another lookback moves each revised key's sample back and forth one bar at a time.
- The bands were timed on independent values. A trending series leaves its band more often.

[slow-operators](slow-operators.md) continues from here.
