# Revisions, standbys and the start of many streams

## Problem

With [partitions](live-partitions.md), the desk's 500 streams took 8.8 cores, a burst delayed windows by 4 to 10 s,
and streams that started together waited 10 to 17 s. Beside research, 297 of them once had no window after 110 s.

A profile of the steady state, in ms of CPU time a second: hosts 1,080, of which revisions 670; streams and
standbys 500, of which 180 selected their keys; coordinators 890; gateways 700; stores 580.

**Roofline.** Each of two copies reads 150,000 rows a second in three scans, about 15 ms at 30 ns a row. It also
revises about 1,700 records in each scan. At 1 µs, ten cache misses, that is 5 ms. The streams compute 500 × 450 × 4
cells, about 10 ms, and publishing is 60 ms ([joint commits](joint-commits.md)). So the work is about 0.1 core, and
the rest is the fixed cost of each cell, message and wake-up.

Unless a figure says "idle machine", it is one run on 32 vCPUs with a load average of 20 to 60.

## Revisions

A revision falls on a busy key in proportion to its records, so the mean revised cell has 2,700 rows. In a burst
both factors grow tenfold.

| option | outcome |
|---|---|
| Subtract the old values from a summary of the cell, as before | It had no joins. With them it must evaluate every affected row before the change is applied. Deleted; 381c81ba has it |
| **Divide a large cell into parts with mergeable states** | It needs only the new rows, and the walk from bar to bar also works from part to part. The open bar uses it too, so long bars are folded in pieces |

Cores of one copy, from `LiveSessionBenchmark --part-rows N`. The burst is `--feed-rate 1500000 --minutes 1`.

| rows of a part | steady | MB of heap | burst |
|---|---|---|---|
| no parts | 0.22 | 141 | 2.97 |
| 384 | 0.19 | 139 | 2.15 |
| **96** | 0.17 | 154 | 2.00 |
| 32 | 0.17 | 204 | 2.43 |

That benchmark revises once a step. A host does so about five times, and gains more: its last fold now ends within
25 ms of the as-of time in 78 of 80 steps on an idle machine. Joins also got a loop for rows that every step sees.
Together with parts it took the steady figure from 0.23 to 0.15 in a pair of simultaneous runs.

**Wrong guess:** that parts would make revisions ten times cheaper. They halved them. A revised cell still costs
about 8 µs, most of it cache misses in the key tables of every later segment, because each holds some old revisions.

## Streams

Each stream scanned all 8,000 cells and all revisions of a step for its 450 keys. A bitmap for the cells left
the scan of revisions at 105 ms a second, and at 44% of a worker's time during a start. Now both are sorted by key
behind a bitmap, and streams read them in place.

| a small stream's standby | outcome |
|---|---|
| evaluates every window, as before | It doubles the streams' CPU time and memory, and the scheduler's limit left many streams without one |
| does not exist | Not built. The next worker might have no mirror of the series, and a paused holder is replaced early only for a ready standby |
| **keeps only the mirror current** | No CPU time, and a third of the reservation. The ten seconds with a kill had a lag p99 of 145 ms instead of 82 ms, on an idle machine |

Sharing whole per-key series between streams was not built, because each of the desk's has its own `n`.

## The start

- **A livelock.** Logs kept the lookback and 16 steps. A stream that waited longer needed steps that were gone, so
  the host folded the lookback again, while more streams fell behind. Now each poll names the oldest unread step.
- **Searches.** The lookback was folded in ranges of a million rows, and each key searched each segment for each
  range. With one range for a quiet key, 18 core-seconds became 12, and with neighboring keys on one thread, 10.
- **Downloads** queued behind those of research, and now have their own queue. This was not measured alone, and
  neither was the live flow that was added to the workers' warm-up.
- **Memory.** Logs had a limit each, and none while they were pinned. With 1,000 streams and faults they reached
  2.75 GB on a worker, and workers ran out of heap one after another. They now share one budget.

## Results

An idle machine with 32 vCPUs, one run each of `DeskBenchmark --classes live --recorded-minutes 6 --warm-up 30
--seconds 45 --faults workers`, with 4 workers, 4 stores and 2 gateways:

| measure | 59c6d106 | 636617c7 |
|---|---|---|
| lag p50, p99 and maximum before the burst, with a kill | 64, 98, 114 ms | 57, 119, 197 ms |
| the same from the burst on, with a pause | 0.62, 2.45, 4.32 s | 0.07, 0.46, 2.18 s |
| p99 under 250 ms after the burst | 3.5 s | at once |
| first window, p50 and maximum | 10.0, 16.6 s | 1.9, 7.2 s |
| cores of the workers; of the other roles | 6.0; 2.8 | 4.0; 2.6 |
| resident GB of the workers; of the others | 21.3; 7.5 | 21.7; 6.9 |

The 2.18 s matches the timeout for a stream without a standby. Idle standbys counted against the scheduler's limit
for computing ones, which now grows with a worker's slots. At a3c88f11 the worst window took 0.54 s, on the shared machine
with 5 recorded minutes and heaps of 4,000 MiB.

A replay now folds on several threads. In `LiveBenchmark`, 53 windows went from 29 and 32 times real time to 68 and 86.

## What is left

- **Beside research.** With the interactive, risk and minute classes and worker faults on the idle machine, lag p50
  and p99 were 0.23 and 0.86 s, and first windows took 22 to 33 s. In an 8 s sample, 98% of the steps reached the mirrors within
  100 ms, and 99% of the commits took under 50 ms. That leaves evaluation, staging and delivery, which were not separated. The workers' garbage
  collections stop streams too, for 100 to 250 ms on the busy machine. Workers that run only streams would avoid that.
- **A late step costs more.** Its windows miss each other's batches, and late subscribers leave the shared poll.
- **Memory.** The workers' heaps grow to their limit whatever is live. The streams reserved 6.5 GB, before idle standbys
  reserved less. With heaps of 2,000 MiB no worker runs out, but two of them cannot hold all 500 streams.
- A replay of 78 windows of the 300-bar watchlist, with the burst among them, took 11 s, and one of 75 took 5.7 s once its scans had shards.
  It first folds 45 million rows of lookback.
