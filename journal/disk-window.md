# A window of bytes for a host's disk

This supersedes the kernel's count and the limits of [The order of writes on a slow disk](disk-order.md).

## Problem

Two thirds of the wait of the slowest interactive runs was `fsync`, or a phase with a sync of the coordinators' log. Live windows waited for the same syncs.

**The device.** A sampler read `/sys/block/vda/stat` every 2 ms during the whole desk at afdccbc7. The device never stalled: the longest time without a completion was 31 ms. In its slow mode, a probe's direct writes of
1 MiB took 0.5 and 3.7 ms in turn, and its syncs 0.2 ms. So that mode is a serial 470 MB/s, with 3 ms for each new 2 MiB, and probably the host's first touch of a huge page. It covered about 15 of that trial's 50 seconds.

**Our queue** then held 12 to 16 requests on average, and up to 45. A request took 7 to 13 ms, and a flush 3 to 10. An append with its sync is three round trips, and waits for the flush in progress. A commit also waits for the log's previous sync. That makes 70 to 100 ms.
The limit of 4 requests had no effect, because each store could always start one piece of each urgency, and live blobs never waited.

**The bytes**, in MB/s with all three copies (`DeskBenchmark --disk-timeline`):

| short results | long results | feed and live windows | compaction | repair, from 42 s | coordinators |
|---|---|---|---|---|---|
| 150 | 120, and 400 at a peak | 35, and 110 in the burst | 25, and 90 after the burst | 200 to 440 | 1.5 |

**Wrong guesses:** that syncs were too many, that padding or snapshots mattered, and that the device paused. A coordinator makes about 50 syncs a second, which all of its groups already share, and the host 400. The device's bytes exceed the stores' by about 2%. JRaft already
replicates while its leader syncs, and commits on any two disks.

## Changes

| change | its own effect |
|---|---|
| **Stores share a table of their bytes in flight** and their first waiting piece, and start pieces in one order (2717b90d). The window is 2 ms of the device's recent rate | In intervals of 2 s with the disk at least 85% busy, a write took 1.9 to 3.2 ms instead of 7 to 13, and a flush 0.9 to 1.9 instead of 3 to 10. The queue held 4 to 11 requests. `commit` of the eight slowest interactive runs was at most 32 ms, and had been up to 221 |
| **[Result blob version 3](narrow-results.md)**: exponents of 3 bits, and only the changes of a key list | With seed 511, the stores grew by 19.5 GB instead of 21.7 for the same 13.9 GB of Arrow. That includes the feed and repair. The first 10 s wrote 134 MB/s of short results instead of 151 |
| Repair starts at a quarter of its rate on a busy store, and a round ends when the stores change | With seed 511, background writes from 42 to 50 s fell from 306 to 98 MB/s, in one trial each. The copies take longer |

A shared table had been [rejected](disk-path.md), because a paused holder would block the others. Its entries now expire after 25 ms, and a waiter's after 3 ms. No process wakes another, so the first waiter of each polls every 250 µs. Pieces are ordered by their
blobs' arrival, so the same threads usually continue without a wake-up.

## Not built, or failed

| option | why |
|---|---|
| A deadline for each run within the short class | A minute run and a five-year interactive run have about the same bytes and work, so no rule that is not tuned to this load separates them |
| Values as differences from the previous window | By estimate it saves 30% of a risk result and no more than version 3 of an interactive one. A chunk could no longer be read alone |
| Writing zeros ahead in idle time | It would double the bytes, for one kind of virtual disk |
| The desk on an emulated slow device, through `LD_PRELOAD`, on 16 shared cores | The cores were saturated, and all three builds took 5 to 9 s at p50. The mean commit was 53 and 82 ms with the old order and 39 with the new, in one trial each |

## The whole desk

`DeskBenchmark --warm-up 60 --seconds 50 --drain 20 --no-check`, one trial in each row. The commits also differ in other work. Times are seconds, and phases the means of the slowest 5% of interactive runs in ms.

| commit, seed, machine | steal | interactive p50; p99 | slowest risk | feed | `fsync` | `cores` and `pause` |
|---|---|---|---|---|---|---|
| afdccbc7, 511, new | 0.1% | 0.25; 1.48 | 7.6 | 0.90 | 254 | 253 |
| 49f22e74, 511, new | 0.8% | 0.23; 1.50 | 8.0 | 0.45 | 79 | 366 |
| 49f22e74, 512, used | 0.0% | 0.18; 0.59 | 4.9 | 0.37 | 38 | 195 |
| 6b9fd519, 511, new | 5.2% | 0.39; 1.36 | 6.9 | 0.75 | under 38 | 698 |

**The targets are missed, and seed 511's p99 did not improve.** The disk has left the tail, and waits for cores, pauses and a paused owner's blocks remain. In the last trial the disk was slow from 14 to 30 s, and none of the
eight slowest runs waited over 16 ms for `fsync`. Live windows were still up to 0.47 s late in those seconds.

**`--rate-factor 2` fails.** In one trial of 6b9fd519, with a warm-up of only 25 s to fit the disk, interactive runs took 1.3 s at p50 and 9.9 s at p99, and 21 long submissions were unread at the deadline. The host was 10% idle, and a run's evaluation
took 380 ms instead of 70, probably in code that was not compiled yet. For 18 s the disk was slow and saturated at 350 to 380 MB/s, of which short results alone asked for about 300. So both the cores and the disk are too small for it.

## What is left

- That saturated rate is below the 410 to 540 MB/s that the deep queue had on another machine. Whether the short window or the machine caused that was not tested. `StoreBenchmark --phases mixed` on both commits would show it.
- A fault campaign (seed 8101, 120 s) and a history check (seed 8102, 120 s) ran with the early start, the window and version 3, on cores with a load average of 200. Neither found a wrong answer or a loss. The campaign failed with two runs that did not end within
  4 minutes, and was not repeated on idle cores. The check had one client error, a documented refusal at an alias's gap. Neither was repeated for the parts out of order and the repair's pace.
- In the slow mode, three copies of the largest interactive result take 160 ms, and those of a five-year risk result 1.7 s. The slowest runs that met it waited 240 to 390 ms for `fsync`.
- Downloads of results that have left a store's memory are not paced. They read up to 460 MB in 4 s, through the page cache.
- The window was tuned on a serial device. One with over 2 ms of latency for a MiB gets only two pieces at once, which may limit a network disk. That was not measured.
