# Garbage collection under load

**Problem.** With 30% of the writers killed mid-write, 99% of their staged bytes must leave the disk
within 60 s of their leases' end, and commit p99 may at most double meanwhile.

`GarbageBenchmark` runs real coordinators and stores. Seven writers commit 210 windows a second,
open-loop. Three others are processes that stage as fast as they can until SIGKILL. Every run below is
a single one, on 8 pinned vCPUs of a machine with a load average of 90 to 300, and they did not
alternate. Reclaim times are therefore better established than latency ratios.

## What was wrong

| Finding | How we knew | Change (3ad427f) |
|---|---|---|
| A store asked for the verdict of every pending blob each second, and summed their sizes for each heartbeat | reading the code | Parts commit in order, so after a pending part the rest of that attempt is skipped. The sum is a counter |
| Blobs were deleted in hash order, so all packs crossed the rewrite threshold while they still held dead blobs | reading the code | Delete in staging order |
| Packs that mix orphans with committed windows can stay below 80% garbage, and waited for the 30 s pass | the ratio of the two write rates | 50% and 20 s |
| At most 32 small blobs shared an fsync, and a writer could wait for fsyncs after its own | 150,000 blobs were not staged within a run's limit of 118 s | Virtual threads, and the fsync outside the lock |

I blamed the fsyncs for the slow staging, but one took only 0.9 ms. With that change alone the blobs
were staged in 47 s, at less than half the load average, so its own gain is not established.

## Runs

| Orphans | Collector | 99% reclaimed | Commit p99 ms: before | staging | reclaiming | after |
|---|---|---|---|---|---|---|
| 150,000 of 1 kB | old | 17.7 s | 80 | 234 | 751 | 73 |
| 150,000 of 1 kB | new | 26.3 s | 99 | 269 | 60 | 21 |
| 1,000,000 of 1 kB | new | 17.5 s | 145 | 229 | 128 | 40 |
| 3 rounds of 6.9 GB on disk | new | 3.4, 3.4, 3.6 s | 77 | 184, 133, 165 | 88, 45, 38 | 23 |

The first baseline comes after only 10 s of warm-up. Against it, the new collector stays within
double; against the last one, which is the fair comparison, p99 is 1.6 to 3.8 times as high.

Two further runs on unpinned cores were starved: 100,000 blobs took 206 s to stage and 34 s to reclaim
while commits fell more than a minute behind, and a run of a million was abandoned.

## Pacing

The benchmark now commits 21,000 windows flat out before its baseline, so that the baselines before and after agree.
Verdicts are limited to 40,000 a second. A committed blob is asked about whenever its age has doubled, from a queue
instead of a scan of all blobs each second. Only orphans make a pack with little garbage worth rewriting.

With large orphans the cost is the device's: this file system discards freed blocks, at about 1 ms a MB, and three stores
share one disk. Packs are therefore truncated in pieces, at the lowest rate that meets a deadline. The runs had 8 reserved
vCPUs, but shared the disk with other work.

| Orphans | Deletion | 99% reclaimed | Commit p99 ms: before | reclaiming | after |
|---|---|---|---|---|---|
| 1,000,000 of 1 kB | whole packs, 512 MiB/s | 32.8 s | 22.7 | 28.0 | 18.4 |
| the same | 1 MiB pieces, within 35 s | 38.1 s | 19.1 | 25.6 | 17.2 |
| the same | the same | 38.6 s | 9.6 | 20.2 | 10.4 |
| 20.5 GB on disk | whole packs, 512 MiB/s | 14.1 s | 9.7 | 29.8 | 10.0 |
| the same | 512 KiB pieces, within 48 s | 47.7 s | 14.8 | 32.4 | 6.5 |
| the same | 1 MiB pieces, within 35 s | 34.6 s | 11.7 | 29.3 | 9.7 |
| the same | the same | 34.7 s | 15.8 | 15.9 | 14.1 |
| the same | the same | 34.6 s | 20.7 | 38.9 | 37.5 |

Slower deletion took the median while reclaiming from 7.9 ms to between 4.7 and 6.4, but I was wrong that it would
decide the p99. In the run with p99 15.9 ms, a separate process timed small fsyncs, and only 11 exceeded 8 ms while the
stores reclaimed. Other users of the disk may therefore explain the worse runs, but that is not established. With a
million orphans, the three stores' young collections of 5 to 14 ms cover 1% of the time, which is enough to move a p99.

## Heap

Three stores held 3.15 million copies in 990 MB after a full collection: 314 bytes a blob, and 276 with a list instead of a set for each pack. The index is
ordinary objects in three collections; primitive arrays for each attempt would need about a tenth.

## Retired blobs

On saturated cores, a stream that rebuilt its lookback restarted three times, 6 s apart, because compaction had retired
the feed batches of its manifest and the stores had deleted them. A blob that was committed now stays readable for 20 s
after its verdict, which is about 120 MB on each store under the full feed. Orphans have no readers, and get no delay.
