# Slices for spare cores, and what is left in the row graph

## Problem

On an idle host of 32 vCPUs, a typical interactive run of the desk evaluated for 47 ms and the slowest 5% for 95, while 61% of the cores were idle. The workers' profile was flat: the row graph of short runs took 15%,
large runs 17%, live aggregation 16%, compilers 12%, stages 9%, collectors 9% and a sweep 7%. [A fixed heap](collector-pauses.md#a-fixed-heap) addresses the collectors.

Times are one thread's CPU milliseconds for generated interactive runs over the desk's data, from a copy of `DeskFlowBenchmark` that keeps its blocks in native memory and cuts a run as a task does. Two versions alternated run by run, in two class loaders
of one JVM, and their results' checksums were equal. The machine (AMD Zen 5) had a load average of 60 to 140, and equal code varied by up to 1.6 times between trials, so only figures of one row compare.

## Short slices are nearly free

`TaskSizer` charges each slice its warm-up and the 10 ms of a task's protocol, which gives a five-year run slices of about 110 windows. Each pair of these trials ran at the same time.

| windows of a slice | a run's CPU time | of which warm-ups | its slowest slice | the same, in the slowest tenth of the runs |
|---|---:|---:|---:|---:|
| 126; 63 | 210; 219 | 39; 68 | 33; 18 | 103; 56 |
| 126; 42 | 198; 233 | 37; 92 | 34; 13 | 108; 44 |

A shorter slice has fewer keys in its universe and a smaller state, which pays for most of its warm-up.

| option | outcome |
|---|---|
| A lower weight of the CPU time in `TaskSizer` | Not built. It would also apply on a saturated host, where it only adds work |
| Lower thresholds in `SliceSplitter` | Not built. It decides after a slice's warm-up, so the new thread's warm-up comes on top of that |
| **The worker adds slices before it starts, for the cores that other short runs and other processes leave** | Built in b3ea56bd, and [removed](#with-and-without-further-slices). Each task takes its part of the run's windows of those cores, so the run's first task leaves some to its second |

The plan estimates a slice's set-up at about half of its measured time, so a further slice must compute for three times that estimate. With 1.5, a one-year run would have had slices of 25 windows.

Its gain needs idle cores, so it could not be measured by itself on the 4 vCPUs of these trials. [The whole desk](#the-whole-desk) gained far less than this table suggests.

## Cores of threads that wait for a commit

At twice the desk's rate, no large run ended within 70 s although a quarter of the host was idle, and the disk was busy for 88% of the time. A task commits every 32 MB, and its thread kept its permit of the `CorePool` while it waited for the stores.
It also held the lock of its output, so each other slice blocked at its next part, with its own permit. Risk runs go before large ones, so their sleeping threads could hold all permits.

A thread now gives up its core before either wait. This was found by reading, and its effect on that trial was not measured. With 2,000 streams large runs starved too, which this does not explain.

## Changes to the evaluator

| change | without | with |
|---|---:|---:|
| **A masked source compresses a dense row with vectors,** straight from native memory, instead of gathering its keys | 197 | 182 |
| Nodes that are needed only within a step share rows, as registers do ([patch](patches/temporary-rows.patch)): interactive; large | 231; 1,759 | 226; 1,776 |
| Passes with a fixed set of rows for the blocks of `ts_beta` and `ts_corr`, and sums of four vectors at once ([patch](patches/fixed-row-passes.patch)) | 211 | 208 |
| No comparison of a batch source's sorted keys, in two trials | 178; 185 | 178; 181 |
| That, and 32 widths of rows for each doubling instead of 8, which allocated 11 MB more a run | 178; 185 | 176; 179 |

Only the first is in the product. In a cluster's workers, it took reading from 16% of the slices' samples to 10%.

On other data and flows it took an interactive run from 122 to 113 and a sweep's member, run alone, from 583 to 508. Risk runs, which have no mask, took 1,119 and 1,145. Four example flows over 3,000 instruments passed `results verify`.

[Earlier trials](task-overheads.md#what-failed) had found reading bound by memory. It is also bound by instructions, because the vCPUs share cores. Microseconds for a mapped row of 7,000 float64, as the median of nine passes over 450 MB:

| selected keys | gather | **compress in place** | the same in four streams | copy 8 KB, then compress | touch each page, then gather |
|---:|---:|---:|---:|---:|---:|
| 600 | 4.8 | 2.9 | 6.8 | 3.7 | 3.3 |
| 1,800 | 4.6 | 3.0 | 6.7 | 3.9 | 4.3 |
| 3,500 | 6.6 | 3.2 | 7.2 | 4.8 | 5.5 |

**Wrong guess:** that a step's rows overflow the level 2 cache, so that fewer rows would be faster.

**Wrong guess:** that the mergers are bound by the bounds checks of their parts' rows. Without any check of the Vector API they gained 0 to 25%, and on rows aligned to 64 bytes nothing. A fixed pass over four bars of a pair took 10 ns a vector instead of 23,
but must assume that no value is null, and a third of the vectors had one. The mergers run at about 1.5 vector instructions a cycle on a shared core, so only fewer operations would help, and equal bits fix those.

## The whole desk

f3488d56 and 02e5d17d alternated on 32 vCPUs with the seeds 851 to 853. The old commit's first two trials had steal, so only seed 853 compares. The new commit has the fixed heap, the vectors, further slices at 1.5 times their estimated set-up,
and changes to the scheduler. It lacks the release of cores at commits.

| | f3488d56, seed 853 | 02e5d17d, seed 853 | 851 | 852 |
|---|---|---|---|---|
| interactive p50; p99, s | 0.182; 0.58 | 0.169; 0.68 | p99 1.50 | p99 0.69 |
| middle half, ms: evaluation; pause | 63; 9 | 60; 10 | | |
| slowest 5%, ms: evaluation; cores; pause; fsync | 139; 41; 21; 214 | 124; 72; 28; 240, and memory 30 | fsync 804 | evaluation 207, cores 141, inputs 92 |
| lag p99; slowest window; recovery, s | 0.33; 0.82; 10 | 0.165; 0.46; 4.4 | 0.37; 0.61; 12.4 | 0.30; 0.41; 12.4 |
| large runs, s | 21 | 11 | | |
| workers: cores; GB with their host cache | 11.7; 41 | 11.8; 47 | 49 GB | 46 GB |

**The interactive p99 did not improve.** Evaluation fell by only 5 to 11%, and the waits for cores and memory rose. Further slices may cause both: the host's 32 vCPUs share cores, and each slice reserves a state. That was not traced.

## With and without further slices

2137f8fb alternated with a copy that took no further slices, in trials of 80 s without checks. Only seed 862 had no steal on both sides. Each cell has the build with further slices first.

| seed | steal, % | interactive p50, s | p99 | mean evaluation, cores and inputs, ms | the same of the slowest 5% |
|---|---|---|---|---|---|
| 861 | 0; 2.4 | 0.16; 0.22 | 0.61; 0.92 | 95; 148 | 250; 487 |
| 862 | 0; 0 | 0.21; 0.18 | 0.60; 0.69 | 95; 98 | 241; 306 |
| 863 | 5.0; 0.6 | 0.27; 0.22 | 4.4; 1.5 | 260; 138 | over 1,979; 636 |

In the comparable pair, the mean gained 3 ms and the slowest twelve runs 65, which is within the spread of equal builds. The slices were removed, because that shows no gain.

## What is left

- A run that makes a column shared waits for its blocks, each of which one thread computes: 81 and 159 ms of inputs in two of a trial's eight slowest runs, of which the second was traced to that. Computing them off that run's path was not built.
- A task's set-up on one thread takes about 8 ms, half of it the compilation, whose profile is flat.
- `adjustment_factor` keeps two dense rings for a few splits, and `diff` of a restated reduction revises bars that nothing reads. I estimate 3% and 2% of an interactive run.
