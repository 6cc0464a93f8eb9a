# The staged executor

## Problem

The row graph moves all keys forward by one bar. A minute flow with a lookback of 26 sessions then holds about 1 GB, so it was cut
into 16 buckets, each with its own column blocks. Prototypes that took 8 keys through a whole task were 2 to 6 times as fast as the
row graph. They were written by hand for each flow, over key-major columns on the heap. The goal was that gain for general plans.

**The goal was met in part.** Minute flows gain 1.2 to 1.9 times and need no buckets. Risk flows took from 8% more to 34% less time. Daily and
large flows gain nothing, so they stay in the row graph.

Times are thread CPU seconds from `DeskFlowBenchmark --compare`, or from a copy of it that maps cached bar blocks. The executors
alternate in one JVM, and their results are compared. The virtual machine (AMD Zen 5) had a load average of 30 to 140 and up to 28%
steal. Equal code varied by 1.3 times, so smaller differences between separate runs are not established.

## Design

| Option | Why it was or was not chosen |
|---|---|
| All nodes step by step for one tile, as in the prototypes | An interpreter's call for each node and step would serve only 8 cells. Not built |
| The row graph over narrow rows | `FlowKernelBenchmark` gave 105, 100 and 115 ns a key and bar for five `ts_corr` at 256, 512 and 6,400 keys, and 31, 27 and 28 for five `ts_mean`. No gain |
| One operator at a time over a tile's versioned series | **Chosen.** An element-wise operator is one call of its kernel for all bars. The parts of all merges are listed once for all tiles |

A stage's results are columns of the remaining plan. So cross-sections, states, checks, masks and results needed no second
implementation, and an operator that a stage does not know stays in the row graph.

## Changes

| Change | Case | Before | After |
|---|---|---|---|
| First version, against rows | 8 minute runs in buckets, mean | 3.6 | 5.2 |
| Segments of about 1,000 bars, whole partitions as groups, rows decoded with vectors | share of reading in a minute stage | 60% | 48% |
| A second copy of each merger's class | ns a bar of `ts_corr` for one vector, in a tile | 13 to 14 | 6.3 |
| Expand a sparse row straight into the tiles; omit keys that no leaf stores | two minute runs of 5 sessions | 0.98; 1.46 | 0.59; 1.17 |
| Statistics with one value for each group | four risk runs of a year, against 10.1 by rows | about 8 to 10 | 8.2 |
| Masked additions; no null handling in a pair without `min_count` | ns a bar of `ts_std`; `ts_corr` | 3.9 to 4.0; 9.0 | 2.6 to 3.4; 6.5 to 8.2 |

The first version read 24 keys at a time from rows of 440, so that each read missed the cache, and its series of 1.15 MB left the level 2
cache. Groups of 8 or 16 tiles instead of 64 were again 1.1 to 2 times slower.

One compiled merger for rows and tiles looked up each part's rows in a table. A loop written for tiles alone took 1.1 ns for a bar of a sum
and 5.0 for a pair, against 2.5 and 13. Loading the class twice recovers most of that with the arithmetic written once.

## Where stages do not help

| Flow, 500 days of 7,100 keys with 2% revisions | Rows | Stages |
|---|---|---|
| one `ts_mean` | 0.04 | 0.08 |
| five `ts_mean`; `ts_std`; `ts_corr` of 5 to 60 bars | 0.11; 0.17; 0.47 | 0.20; 0.24; 0.52 |
| `ts_median` of 42 bars; under `ts_mean` | 0.13; 0.23 | 0.17; 0.34 |
| 65 rolling features, summed | 3.8 | 3.8 |
| the pooled forecast, 12 sessions of minute bars | 5.6 | 8.1 |
| two interactive runs with `ts_beta(ret, cs_mean(ret), n)`, over their own ranges | 1.18; 1.11 | 1.39; 1.40 |

I expected the row graph to be bound by memory, and on this processor it is mostly not. A loop that only merges runs at about 6 vector
instructions a nanosecond, or 48 billion operations a second, where the earlier roofline assumed 81. The row graph amortizes its list of parts
over all keys, and its branches are predictable. A tile pays about 130 scalar instructions for each merge, and 4 to 10 ns a cell to
transpose its inputs and results. The pooled forecast has five dense results, and repeats a lookback of 1,970 bars in chunks of 270.

So a plan is staged only if that saves 96 MiB of state, and if its chunks are at least half its lookback.

## `ts_corr` and trend slopes

Equal bits fix about 10 merges for each value at 5 to 60 bars, and a bar of a pair needs 22 vector instructions, or 14 without
`min_count`. Masked instructions would need 16. They change a result only if a variable beyond 2^970 is constant, but that is a changed bit.
Merging a suffix and a prefix of aligned blocks of n bars needs 3 merges. That is less than the gain of 3 times that a new operator
version needs once the final divisions are counted, and a revision would cost O(n). Neither was built, and the targets of 9.5 and 0.5 ns a
cell were missed.

## Checking

`StagedFuzzTest` passed 1,500 seeds of random nested flows and 75 seeds of each of its expressions before the statistics were added.
`ColumnSharingTest` reads real blocks in stages, and the tests that compare the drivers, with states, plug-ins and checks, have a staged one.
The two executors can give a null another sign bit in a column's block. No result contains that bit.

A chunk with too many revisions was at first always halved. The releases in one step's lookback can exceed the limit alone, so a
random flow of a tester never ended. A task now continues by rows, from its last checkpoint if it has states, and that run takes 4.7 s.
A cluster test of a flow without states reached this fallback and equaled a recomputation. It took 68 s on the loaded machine.
`SharedColumnsIT` now has a shorter one, with and without states.

## What is left

- The slowest interactive runs have `ts_beta(ret, cs_mean(ret), n)` or a restated rank under a lookback, or compute a new shared column for all keys.
  Each step changes about 40 bars of the market's mean, so each key merges about 90 parts again. Caching the deviations of the
  unrevised argument would take a bar from 22 instructions to 9. I estimate 1.35 times for those runs.
- A split changes one key's returns in all retained bars by rounding, and a `cs_mean` then sums all those bars again: 1.5 ms a step. Partial
  sums at every 256th key would end most of those sums early.
- A grouped statistic's revisions are vectors of 64 bytes. Scalars, as for a global one, would save about 7% of a risk run.
- Reading is a third of a minute stage. Blocks that store each key's bars together would need no transposition.
- Java cannot align an array to 64 bytes, so most vectors cross a cache line.
