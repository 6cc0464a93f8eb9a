# Where an interactive run's time goes

## Problem

One thread evaluated the desk's mean interactive run in 0.43 s, but the cluster spent 2.1 to 2.4 core-seconds on it, and the
target is 1. Its p50 was 0.22 to 0.43 s against a target of 0.15. Unless a section says otherwise, each figure is one trial on a
32-vCPU machine that other work kept at a load of 30 to 70, so only CPU times and counts are compared.

## Roofline

The mean run has 756 windows of 1,750 rows, and reads about six columns of 6,800 keys.

| work | size | rate of one core | ms |
|---|---|---|---|
| reading columns | 300 MB, since a quarter of a row's keys touch all its cache lines | 11 GB/s | 27 |
| evaluating | 25 nodes, 2,300 keys, 850 bars | 1.5 ns a cell | 75 |
| SHA-256 of values, keys and blob, at three stores and at the gateway | 75 MB | 1.9 GB/s | 40 |
| sending and receiving three copies, one read and the download | 55 MB | 1.6 GB/s at each end | 65 |
| writing three copies | 32 MB | 1 GB/s | 32 |

That is 0.24 core-seconds. These are the milliseconds of runs 41 to 80 of a new cluster, from a profile of all nodes:

| part | with only the new task sizes | at a9b9280e |
|---|---|---|
| tasks: evaluation and reading | 373 | 283 |
| computing new shared columns and bars | 237 | 103 |
| copying and fetching blocks | 152 | 52 |
| key tables, plans and result encoding | 112 | 91 |
| compilers, in all nodes | 297 | 205 |
| the rest of the workers | 151 | 102 |
| the rest of the stores | 160 | 124 |
| the rest of the gateways | 108 | 51 |
| the rest of the coordinators | 146 | 88 |

The first trial's machine was busier, by perhaps a fifth.

## What each change gained

| change | commit | case | before | after |
|---|---|---|---|---|
| Tasks of sqrt(work × overhead / 4) | b990a762 | tasks of a five-year and a one-year run of the only user | 29, 14 | 14, 5 |
| Packed downloads | 56bb5fe5 | see [result-downloads](result-downloads.md) | 127 ms | 64 ms |
| Placement by time range | below | blocks fetched by 8 workers in 90 runs | 1,948 | 1,487 |
| A column's price includes its transfers, and retentions start at 64 | 1829cad7 | MiB of blocks on one thread, after 120 runs before and 200 after; columns after 720 planned runs | 3,160; 134 | 2,222; 87 |
| Both of the last two | | blocks in the memory of 4 workers after 80 runs | 8.0 GB | 4.3 GB |
| Masks, columns and more operators in the warm-up | a9b9280e | the workers' compilers, for each of runs 41 to 80 | 168 ms | 129 ms |

Twelve rounds of that warm-up left 94 ms, but cost each new worker 30 CPU-seconds instead of 17. Five rounds cost 20.

These follow from reading the code or from single incidents, and were not measured alone:

- **Slots of two classes** (118153ed). A run's share was the slots divided by all users with a run, so eight minute, risk and large
  runs left a five-year run two or three tasks. The alternative was that a task reports when it waits for buckets, and lends its
  slot. That needs another message, and would not help against long tasks that compute.
- **The grants' latency** set a least task length, as a moving average for each shard. After a disk had stalled for 4 s, runs had one
  or two tasks for 5 s more. The estimate is now shared, and falls at once.
- **A universe's size** now comes from `cs_top`. It had been 30% of the keys, for universes of 6 to 45%.
- **A restarted worker** was excluded only while three others were warm. The desk pauses one of four at that time, so the new one,
  being the least loaded, was preferred.
- **Hedges** wait for a delay that exceeds the worker's recent ones. In an overloaded cluster, one worker had logged 100 fenced attempts in a minute.
- **A sweep's submission** took 2 s of one thread before any run started. Half was cutting each plan twice, and hashing the calendar for
  each cut.

## Placement

`--workers 8 --slots 4`, 90 runs at 3 a second from cold:

| placement | blocks fetched | GB in memory | core-seconds of each of the last 50 runs |
|---|---|---|---|
| prefer a worker that has read the windows before | 1,948 | 12.8 | 1.89 |
| the first worker in the rendezvous order of each 256 windows | 1,658 | 11.3 | 1.71 |
| and it owns those windows' columns | 1,341 | 9.4 | 1.61 |
| and the less loaded of the first two gets the task (chosen) | 1,487 | 10.1 | 1.69 |

The old preference converged to every worker having everything, because each overflow was remembered. One worker for each range
fetches least, but its failure would put the library's columns on the next runs' critical path. I had expected a far larger gain.
Lookbacks cross ranges, tasks are not aligned to them, and bar blocks are still owned by their segments' hashes.

One owner for all columns of a range failed on 32 machines: six of them sent at their links' limit, and the cluster completed 85
runs a second where 16 machines completed 102. A range now has one owner for every four workers, chosen by the column's id. The table's
last two rows were measured before that.

## Latency

`bin/benchmark DeskBenchmark --classes interactive,sweep,risk --warm-up 20 --seconds 45 --drain 12 --no-check`, with all faults, in
alternating trials on an otherwise idle machine of 32 vCPUs. The later commit also has the release's other changes.

| commit | interactive p50 | p99 | sweep | slowest risk run | seconds that vCPUs waited for the host |
|---|---|---|---|---|---|
| 59c6d106 | 0.256, 0.236, 0.250 | 1.39, 1.33, 1.02 | 8.3, 8.9, 8.7 | 3.4, 3.9, 3.6 | 19, 11, 3 |
| fc3d3932 | 0.170, 0.169, 0.376 | 0.64, 0.65, 1.99 | 8.0, 6.0, unfinished | 6.8, 4.9, unfinished | 3, 3, 461 |

The third trial's host was overloaded, and `CorePool` then left long runs one core of each worker; its floor is now half of the slots.
 In the other two, the slowest
runs had 2.4 to 3.5 s of evaluation on two or three workers, bought a column, or met the pause.

## Cost

`bin/benchmark DeskCostBenchmark --classes interactive,sweep --sharing steady` on a new cluster of four workers, alternately, at a load of about 40:

| commit | core-seconds of an interactive run | of a sweep's run |
|---|---|---|
| 59c6d106 | 1.79, 1.67 | 0.53, 0.52 |
| 0eff2cfc | 1.18, 1.08 | 0.49, 0.50 |

A sweep hardly gained. Of its workers' time, 28% evaluates, 25% reads columns and 23% computes the 20 signals.

## What failed

- **A faster gather.** It is a tenth of the workers' time, but runs at the memory's bandwidth. Microseconds for one row of 6,800 keys:

  | keys read | as now | copy, then gather | touch all pages first | 8 streams | tiles of 8 bars for each key |
  |---|---|---|---|---|---|
  | 650 | 4.6 | 5.4 | 4.0 | 5.7 | 1.9 |
  | 2,000 | 5.1 | 5.8 | 4.4 | 6.9 | 5.4 |
  | 3,700 | 7.9 | 8.7 | 7.4 | 10.8 | 9.3 |

  Huge pages for `malloc` changed nothing. Sparse rows took 2.2 ns a cell, 1.6 with a second loop for fully selected words, and 2.4 after a bulk copy.
- **Not sharing cheap columns** such as an adjusted close, by requiring 8 reads' cost instead of 4. Runs 101 to 200 took 0.57 s instead of
  0.44, because `adjustment_factor` restates every retained bar.

## Left

A task merges about 20 key tables, which is 3% of a run. A restated column repeats its whole retention for each block, although no
revision is that old. A task costs the coordinators about 5 ms. A cold cluster spends 150 core-seconds more on its first 45 runs, 60 of
them in the compilers.
