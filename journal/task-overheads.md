# What a task spends beside its arithmetic

## Problem

A batch run cost three to four times its target, and the desk's workers used more cores than the classes' costs seemed to explain. The plan was to remove the
largest part that is not arithmetic, again and again. **No such part is large, and the targets were missed.**

The virtual machine (AMD Zen 5, 32 vCPUs) had a load average of 20 to 350, which up to doubles CPU times. Variants therefore ran at the same time, and their results' checksums were equal.

## The profile

async-profiler sampled every node during `DeskCostBenchmark --sharing steady --minute-sessions 47`, with two workers, at 4915e45d. The table has CPU milliseconds a run, from one trial of each class.
The profile includes the benchmark's warm-up runs. The parts are sums of the frames above 1.3%, so they are lower bounds.

| part | interactive | sweep member | risk | minute | large |
|---|---:|---:|---:|---:|---:|
| workers | 758 | 239 | 4,698 | 2,470 | 21,660 |
| of which reading blocks and their revisions | 113 | 63 | 190 | 520 | 2,840 |
| of which shared columns, with their reading | 212 | 70 | 1,026 | 550 | 0 |
| of which a grouped statistic's table, on one thread | | | 420 | | |
| of which collector; compiler | 49; 46 | 13; 12 | 247; 112 | 150; 142 | 661; under 280 |
| coordinators; gateway; stores | 131; 84; 135 | 23; 17; 7 | 488; 374; 866 | 323; 162; 299 | 1,008; 248; 662 |

With half the desk's batch load on 16 vCPUs, two workers used 4.2 cores: 82% in evaluators and stages, 6% in the compiler and 5% in the collector. Twice that, with the live load and the faults, is the desk's 12 cores. Nothing was hidden.
The other nodes alone exceed the interactive target of 300 ms in so young a cluster.

A large run's tasks repeat a warm-up of 1,970 bars, which is a fifth of its cells with three tasks. A quarter of its time goes to revisions, at about 1.4 µs each, because each touches several rings of 110 MB.

`main_job.py --cases daily --rounds 5 --warm-ups 10` ran once at 4915e45d, under the profiler and with little room in the host cache. It gave 3.6 times Polars' speed without cached bars (0.27 s) and 0.24 times cold, against targets of 6 and 1.
The scan was 36% of the workers' time, the compiler 14% and the collector 11%. The `intraday` case timed out in the script before its first run.

## What was kept

| change | measurement |
|---|---|
| **Signals are shared later** | See below |
| **A grouped statistic's slots are ordered by group** | The table of two risk runs took 1.38 s instead of 2.34 a run, and the evaluation 5.1 instead of 6.3, in one trial. The exact `cs_mean` came later, and needs that order only for other statistics and stored flows |
| **A full row pool refuses 15 of 16 new rows,** and has 8 widths for each doubling instead of 16 | An interactive run allocated 185 MB in the workers, of which 69 were rows that the pool then kept, so that the collector copied them. **Its gain is not established:** one thread showed no difference, and the comparison of two clusters timed out on the overloaded machine |
| **On many hosts, all per-key parts of a minute flow run in its buckets** | By the plan, a task of 20 sessions gets 44 MB for its short lookback, instead of 220 MB or more of bars. It was not timed by itself |
| **A run's own column starts its blocks at the run** | With aligned blocks of 1,024 windows, three in four runs of 20 sessions spanned two, and repeated 26 sessions of warm-up. It was not timed by itself |
| **A task with one thread evaluates a prefix after 0.3 s** | On 1,000 nodes, a large run had waited 10 s for its bars and then evaluated for 8 s. It was not timed by itself |
| **A silent owner on the same host is replaced after 0.2 s** | The slowest interactive run of one desk had waited 1.5 s for a paused worker. It was not timed by itself. At a load average of 190 it replaced healthy owners, so that a second worker scanned their blocks. It now spares an owner that is new or has recently been late |
| **The compact row graph is deleted** | Stages have replaced it in buckets. A verification still evaluates buckets by rows, and now keeps their whole lookback, for which it had always reserved the memory |

### Sharing later

After 180 of 400 generated interactive runs, most new columns had only the one reader that stored them. A signal's further uses are roughly geometric with a mean of one, whatever its count so far, so the
break-even rule loses. The slowest run stored `high` with a retention of 1,024, in buckets that each scanned the daily segments. The table has core-seconds on one thread from a copy of `DeskFlowBenchmark --runs 400 --task-windows 130` with mapped blocks.

| policy | mean | three slowest | new columns, a run | blocks, MiB |
|---|---:|---|---:|---:|
| before | 0.438 | 4.2, 3.5, 2.5 | 0.090 | 4,124 |
| no retention of a whole block, and a restated column must save 8 reads instead of 4 | 0.454 | 2.4, 2.4, 2.3 | 0.089 | 2,986 |
| the same with 16 reads | 0.494 | 2.5, 2.4, 2.3 | 0.088 | 2,565 |
| **8 reads; twice the cost within a mask, and three times for all keys under a masked reader** | 0.451 | 2.7, 2.4, 2.4 | 0.019 | 1,476 |

So the mean rose by 3%, without the writes of files that a cluster saves. The gain is in memory and in the slowest runs.

## What failed

**Reading is bound by the memory's bandwidth,** about 12 GB/s a thread on the busy machine. Microseconds for a row of 7,000 float64, as the least of seven passes over 340 MB:

| selected keys | gather | touch each page first | touch each line first | compress with vectors | copy the row | gather, in huge pages |
|---:|---:|---:|---:|---:|---:|---:|
| 700 | 4.8 | 4.0 | 3.9 | 4.5 | 4.4 | 4.8 |
| 2,200 | 6.1 | 6.0 | 5.4 | 4.9 | 4.5 | 6.2 |

I had expected misses of the TLB in `/dev/shm` to matter. They do not.

**Tiles straight from the blocks** (1f158d36). A stage expands a partition's rows into 55 tiles, 1.4 MB, which leave the level 2 cache before they are used. Expanding one tile at a time from the mapped rows needs no such buffer.
Over ten minute runs it took 666 ms a run instead of about 350, and 466 after a sequential pass had loaded the rows. Its loads have a stride of a row, and cost more than the stores that they replace.

**Prefetching the cells of `ffill`'s revisions** (the same commit) took that part of a large run from 0.64 to 0.54 s, under 1% of the run.

**Decoding a column's exceptions after its codes,** instead of testing each row, left a scan of minute bars at 1.4 s for 8,064 rows of blocks, and was reverted. That scan costs 27 ns a cell, of which transposing and encoding the block are 47%, decoding 18% and finding the rows' bars 19%.

**Warm-ups are not the loss that I took them for.** These are one thread's core-seconds for the same generated runs, cut into slices of three lengths, with equal checksums:

| class | 1,260 windows | 210 or 115 | 105 or 50 |
|---|---:|---:|---:|
| interactive, 30 runs | 0.43 | 0.38 | 0.42 |
| risk, 4 runs | 4.1 | 4.2 | 4.3 |

A shorter slice has fewer keys in its universe, which pays for its lookback, and stages work in chunks anyway. So handing a warm-up on to the previous slice was not built. It would not help a large run either, whose slices are separate tasks on several workers.

## What was estimated and not built

| design | estimate from the profile |
|---|---|
| Blocks that store each key's bars together | 9% of a minute run. Rows, which large and daily flows read, would need the transposition instead |
| A large run's first releases on other threads, ahead of one panel | 9% with three tasks, since both sides read and fill the price. The panel alone would take as long as a task does now |
| A slice that hands its warm-up's first releases to the slice before it | 12% of a large run, and 4% of an interactive one |
| Cached copies of blocks with only a universe's keys | 10% of a daily run when warm, for 2.5 times the blocks' memory |
| [Late rows](late-row-blocks.md) as deltas of cells | The desk's feed puts about 14 late rows in 10 s into a minute that is three hours old. If keys follow Zipf's law, their cells hold a sixth of its rows, and a newer minute gains less. Compaction also replaces the segments in the earlier block's id, so a worker would have to find that block by time |

## What is left

- `RowPool`'s refusal of new rows needs a measurement of the collector's time in a cluster, and should go if it gains nothing.
- The designs above. A later profile was as flat: of an interactive run's 825 ms, reading was 90, the result in the worker 45, the collector 34, the compiler 20 and the other nodes 270.
- A lost worker still costs a minute run its whole stage, which is about a second.
- Buckets stay, because many hosts, small hosts, verifications, streams and states need them.
- On many hosts, a minute flow without a long lookback, and a large run, still fetch their bars.
- The rest is arithmetic and the nodes' fixed costs. `DeskCostBenchmark --sharing steady` measures the classes, and `DeskFlowBenchmark` their evaluation alone.
