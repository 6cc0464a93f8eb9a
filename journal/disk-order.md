# The order of writes on a slow disk

This supersedes the limits and timeouts in [The disk path](disk-path.md).

## Problem

Under the whole desk, the slowest 5% of interactive runs waited 270 to 420 ms for `fsync`, and about as long for the queue, dispatch and commits. The disk was 41 to 66% busy.

**The device.** It serves one request at a time, so a small append and its sync wait three times for the whole queue: for the data, the inode and the flush. The file system has no journal. On the quiet
machine it writes 2,500 MB/s for about 8 GB, and then 490 to 540 MB/s for 10 to 25 s, probably while its host writes back. The desk's 340 MB/s are then a load of 70%, and three copies of the largest
interactive result take 180 ms. So the order of writes decides the tail.

**Wrong guesses:** journal commits, file growth and discards. A probe in C ran three direct writers beside six logs, three times each, on a shared disk in its fast mode:

| bulk writes | MB/s | a log's sync, p50 ms |
|---|---|---|
| 1 MiB, each synced | 1,373 to 1,483 | 1.6 to 1.8 |
| 1 MiB, synced every 4 | 1,798 to 2,219 | 2.6 to 3.7 |
| and preallocated | 1,408 to 2,480 | 2.5 to 3.8 |
| and with logs that overwrite | 1,526 to 2,184 | 2.0 to 3.1 |
| 4 MiB, each synced | 1,151 to 2,338 | 3.0 to 5.1 |

Recycled log files would save half a millisecond, so they are not built.

## Causes, in the order in which they were found

| cause | change |
|---|---|
| Each waiting thread started its piece after its own timeout. With 32 threads of each urgency on a host, timeouts alone exceeded the device's rate, and its queue had no bound | Only the first waiter of an urgency has a timeout (9be263c6). It now runs only while none of that urgency is in flight (80cf08dc) |
| **The desk's tail was no better after the first of these.** The kernel counts small requests too, which are always in flight on a slow device or in the feed's burst. Short and long writes fell to one piece for each timeout | A store can always have one short piece in flight (410e3c82), or one long piece (10361d03) |
| Urgency followed CPU time. A risk run of 260 MB that computed for under 3 s was as urgent as an interactive run | A result whose parts suggest over 40 MiB is long (c1d1528d) |
| For the same reason, a small result that took over 3 s to compute followed the backlog of large ones | It is short unless its run or sweep needs over 9 s (10361d03) |
| Long and background pieces of four stores took a third of a slow device from short ones | A store holds them back while it has short pieces, for up to 500 ms (53c8a6b1) |
| Long blobs that waited could fill a store's budget for requests. After 2 s their writer sent a fourth copy | They have their own budget, and are hedged after 5 s. Both were found by reading, and not observed |

## Measurements

`StoreBenchmark --stores 4 --streams 20 --warm-up 30 --phases mixed` saturates the real disk with long and background writers. Three alternating pairs, at 10809c04 and at 800c7840, which also has
[native pages and shared memory](result-path.md). Times are medians in ms:

| | 12 MiB of a short run | staging and committing a live window | long writers, MB/s |
|---|---|---|---|
| before | 201, 170, 98 | 78, 80, 30 | 101, 118, 254 |
| after | 75, 76, 43 | 30, 25, 17 | 187, 192, 354 |

The slow mode cannot be produced on demand. A throwaway program therefore ran four real `DeviceQueue`s before an emulated serial device of 500 MB/s, with 60 µs a request. For 40 s it sent the desk's interactive, minute and risk
results in three copies, a feed, compaction, and seven logs. Each cell has three seeds, in ms:

| order | short run p50 | p95 | log's sync p95 | slowest risk result |
|---|---|---|---|---|
| 90ce4238, risk runs short | 136 to 191 | 1,861 to 1,945 | 99 to 114 | 2,252 to 2,260 |
| 410e3c82, risk runs short | 145 to 209 | 1,797 to 2,019 | 52 to 55 | 2,324 to 2,350 |
| risk runs long | 82 to 105 | 350 to 534 | 40 to 47 | 3,772 to 3,963 |
| one overdue piece instead of two, and a sync every 4 MiB | 80 to 98 | 323 to 503 | 26 to 28 | 3,763 to 3,974 |
| short pieces hold the others back | 66 to 83 | 268 to 331 | 26 | 3,736 to 3,972 |
| the same, beside a repair and with busier logs | 78 to 90 | 305 to 348 | 21 to 22 | 4,240 to 4,609 |
| there, with one long piece always allowed | 82 to 102 | 291 to 409 | 27 to 28 | 2,962 to 3,521 |

The first two rows make every risk run short, which overstates the real mix. At 2,500 MB/s, the third and the fifth order gave short runs the same 12 ms at p50 and 53 to 57 ms at p95.
[Where the time goes](where-the-time-goes.md) has the whole desk's trials.

The second and fourth causes were inferred from the code and the desk's traces, and only the long writes' part was reproduced, in the emulation. A real trial of interactive and risk runs on 16 cores showed no effect of
the limit of 40 MiB, because its risk runs were already long.

Fault campaigns of 90 s at 800c7840 (seed 7001) and 10361d03 (seed 7004) had no violation. In each, one run exceeded its deadline during the faults. Other programs filled the disk during the second.

## What is left

- **Bytes.** At 500 MB/s, a five-year risk result needs about 2 s of the disk for its three copies, and the desk's peak exceeds the device for seconds. Only fewer bytes or a second disk change that. Sign and exponent bits
  would compress by about a tenth, which needs a new result format.
- Repair takes all the time that others leave, at up to 128 MiB/s from each store. That may prolong the slow mode. It was not measured apart.
- The kernel's count does not tell a log's request from a piece, and urgency across stores relies on all of them having a run's parts at once. A host with many stores has weaker guarantees.
- A large run's small result is still long, and waits in order of arrival behind other long ones.

The histograms `short_write` and `long_write` divide a store's time into `queue`, `throttle` and `fsync`. `DeskBenchmark` prints them.
