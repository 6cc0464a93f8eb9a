# The first window of 500 new streams

## Problem

When 500 streams start within 20 s on new processes, the median waits 7 to 8 s for its first window. The target is 3 s. All wait for the
same work: each partition's hosts fold about 330 past steps of 11 series, which is 50 million rows.

The hosts' logs and a wall-clock profile of `DeskBenchmark --classes live --recorded-minutes 6` on 16 shared vCPUs showed:

| finding | change |
|---|---|
| Both partitions often had the same two hosts, so two of four workers folded everything | The partitions take one ranking from opposite ends. A rotated ranking would move hosts whenever any worker leaves |
| A folding host fell behind, so workers asked the other host, which repeated the fold | A reply says that its host is folding, and workers stay with it |
| A log kept exactly the longest lookback, so each slightly longer one folded all steps again | The kept steps are rounded up like the horizon |
| A key's load read about 100 segments, and missed the CPU's caches in each column of each | Ranges of 8 million rows instead of 64 million |
| Keys with over 8,192 rows took the path for very large tables, which loads twice and allocates all buffers again | They are folded in shorter ranges |

## The fold

One thread folded one partition in one process. The variants ran at the same time on a saturated machine, so only their ratios mean much. Times are CPU-seconds.

| rows of a range | rows of a key | `previous`, 4 series | `asof`, 3 series | `mean` |
|---|---|---|---|---|
| 64 million | 24,576 (before) | 6.6 | 4.4 | 2.2 |
| 64 million | 6,144 | 6.9 | 4.6 | 2.2 |
| **8 million** | **6,144** | 3.8 | 2.5 | 1.2 |
| 3 million | 6,144 | 4.9 | 3.7 | 1.8 |

In a second round, the chosen variant took 4.9, 3.0 and 1.8 s, and with the earlier limit for a key 5.4, 3.6 and 2.0 s.
**Wrong guess:** that the allocations for large keys were the main cost. Removing them alone gained nothing.

## Key tails

With those changes the median was 2.1 and 2.6 s on the shared vCPUs, against 15 to 18 s in three earlier trials. But the whole desk on an idle machine did not improve. My trials had 6
recorded minutes, and the desk has 30. With 30, and half of the batch load, a host's first load took 11 to 15 s: 60% for key tails and 26% for downloads, one after the other.

The tails were six snapshots at doubling distances, each of which downloads at least three whole segments. A load now builds only the one before its lookback, during the download. The others follow 15 s later.
A machine's hosts also download in different orders, so that they find each other's files, and the first aggregator has the series that were asked for meanwhile.

In the next such trial the first load took 4 to 5 s. The earlier one also ran a profiler, and the machine was busy in both. The whole desk on an idle machine then had a median of 4.0 s
(bd8bfa31, one trial), and **35 s in a trial with 10% of CPU steal**.

## One scan's fold on a saturated host

After [one scan](one-scan.md) the whole desk's median rose from 4 to 6 s to 9 to 15 s, while the live load alone had 1.7 s. The streams start within 20 s, so the median is about the time until the lookback is ready, less 9 s.

In the whole desk's first 20 s all 32 vCPUs are busy, a quarter of them with compilers. A partition's fold needs 4.4 CPU-seconds on one warm thread. There it took 6 to 9 s, because its threads ran for a quarter of the time that they were runnable, and under half of them were runnable.

| finding | change |
|---|---|
| The busiest keys were in one task, for which every range waited: 40% of the fold's time with 4 threads. Separate scans had run their busy keys in parallel | Any thread folds a part of a busy key's range |
| One thread built and encoded all steps, and two workers allocated 1.4 GB for the growing lists | The series are built in parallel, in buffers that each range reuses. A mirror decodes without them |
| A longer lookback of any series loaded all series again, four times on each host of an overloaded trial | The series of a scan share its longest horizon, and one fold starts all of them at the same bar |
| The fold had half as many threads as the worker has processors | It has all |
| On a new machine the first load touched 11 GB of heap for the first time | A heap of 6 GiB or more is [mapped while idle](collector-pauses.md#the-heaps-size) |
| After a failover, one missing series made a host fold all ten again, for 3.9 s in the burst | It folds none that its worker's mirror has. That was not measured again |

These are whole desks on 32 vCPUs. The builds have other changes too, and no change was measured alone.

| build | p50 on a new machine, s | p50 in the machine's next trial, s |
|---|---|---|
| da1a56b8 and 42a69b74, before | 23; 21.8 | 4.3 |
| 22ae6436 and 22e0e697, after | 13; 12.9 | 2.9; 4.8 |

So the gain is clear only on a new machine, and the rise to 9 to 15 s was not reproduced on a used one. The first three changes alone, with the mapped heap, left the fold at 7.5 and 8.8 s, against 5.8 and 8.8 s without them in the next trial.
With all changes one fold took 5.8 s. A new machine with 42% of steal collapsed before the changes: its median was 68 s, and 183 runs were unread.

**Wrong guess:** that the fold runs uncompiled code, and that the warm-up should resemble it more. In a smaller desk, 88% of its samples were in C2's code. Cold and warm, one thread took 5.3 and 4.4 s.

## What is left

The target holds in one of two trials on a used machine, and in none on a new one.

- A thread's weight counts only within its process, so the fold gets a part of two workers' shares. Folding a partition on both of its hosts would double that, but their halves of each step would have to be merged.
- Of the fold's 17 threads about 5 are runnable. The others wait at the end of each range, for collections, or for the JVM's locks, which preempted threads hold. Reading the unarchived rows is a further eighth, on one thread for each dataset.
- A series that arrives later still loads all series again, for 1 to 2.5 s, and its fold competes with the first one. One fold at a time for each partition is not tried.
- On a new machine the host cache's first pages are slow too: writing them was a quarter of the virtual threads' CPU time in a smaller desk.
