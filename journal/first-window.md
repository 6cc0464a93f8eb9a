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

## What is left

The target is not met. The fold of the lookbacks is now the largest part, and it competes with the streams that already run: 8 to 17 s for four series on saturated cores.
Both hosts of a partition do it. A series that arrives after the first load still makes its host load all series again, for 1 to 3 s.
