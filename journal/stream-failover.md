# Streams after several failures, and the recovery after the burst

This continues [the live path](live-path-cost.md) and [failure detection](failure-detection.md).

## Problem

On the whole desk, the slowest window at a worker's failure took up to 1.7 s when a second worker failed a minute after the first. The target is 0.75 s. The recovery after the feed's burst was nearly always 9 to 12 s, against a target of 5.

## The recovery is mostly not the burst's

The benchmark reports the last late second within 30 s of the burst's start. In a trial of 50 s the burst ends at second 37, and the killed store and coordinator are started again at 42.5. So 9 to 12 s means one late second between 46 and 49.

In a trial at e7443157 on 32 idle vCPUs, **no window of the burst or of the 8 s after it was late,** apart from three of the paused worker. The store listened at 45.2 and the coordinator at 45.3. The only late second was 46, with a p99 of 0.27 s, which gave a recovery of 9.3 s.
Its slowest window spent 96 ms on staging instead of the usual 4, and 123 on inputs, whose feed batches are staged too. Three of four blobs have a given store among their three, and each waits for all of them. The new store used 9 CPU-seconds in its first 7 s, on its start, on compilation and on new pages.

| option | outcome |
|---|---|
| Send nothing urgent to a new store for a while | Rejected on paper. Its first staging would be as slow, only after the benchmark's end |
| Warm the store up before it listens | Not built. Staging needs a lease and the shards' answers |
| Send its small and live blobs to a fourth store too, and take the first three receipts | Chosen, for 15 s. The store gets its own blobs, on which it compiles its code. Readers ask only stores that signed. Repair drops the surplus copy |

`BlobStagerTest` covers it. **Its gain has not been measured by itself:** on 4 cores, the start of three JVMs delays all windows by more than the store does. It needs a fourth store, and does nothing about the new processes' use of the cores and the disk.

## Failures concentrate the streams

No stream ever moved back to a worker that had returned. After a kill and a pause, two of four workers had all 500 streams and each other's standbys. The next kill thus moved half of them, and left all on one worker, whose pause moved all 500 to workers that had run none.

`StreamBalancer` now moves small streams while one worker has over 64 more than another. That difference is above what packing creates, so streams on a large cluster stay packed.

| option | outcome |
|---|---|
| Move only the standbys | Not built. The next failure would still delay half of all streams, and rebuild them on a cold JVM |
| Move the standby, and then the lease once it is ready | Chosen. A move costs one rebuild, and the new worker compiles its code on a few streams |
| Move as soon as a worker returns | Not built. One that has just been silent would get streams that it loses again, so it must be healthy for 10 s |

## Short silences

The trials here are `DeskBenchmark --classes live --streams 300 --seconds 100 --no-burst` with four workers of 950 MB on **4 cores** of a busy machine. That is far too small: the first windows took 45 s, and collections up to 60% of a rebuild. They show mechanisms, and no figure compares with a target.

At e7443157, with 1,000 instruments, a worker that was rebuilding the streams of a killed one sent no report for 387 ms, and lost all of them. Their lag was 6.5 s then, and rose to 10 s. Twice more a worker lost streams that were still catching up, after 365 and 577 ms.
Reports now list each live stream until it has caught up, and a small one moves before that only after 1.5 s of silence. A timer from the grant would not do, because those rebuilds took 6 to 45 s. The cost is a wait of 1.5 s if a worker really stops during a rebuild.

The same trial showed that [a moved stream kept its backoff](bugs/bug-moved-stream-keeps-backoff.md).

At e5c39248, with 100 instruments, nearly all streams were on one worker at second 60. The balancer then moved streams for 27 s, from one a batch up to 32, while the median lag fell from 0.37 to 0.19 s. The pause at second 90 had a slowest window of 1.7 s, of which 1.1 s were pauses of its worker.
Workers still lost streams that had caught up after silences of 0.4 to 0.7 s, on cores that they shared with a dozen JVMs.

## The whole desk afterwards

Trials of 50 s ran on 32 vCPUs at f3488d56 and at 02e5d17d, which has these changes and many others. The old build's first two trials had steal, so only the seed 853 compares. They end before the balancer would move a stream.

| seconds | 853, before | 853 | 851 | 852 |
|---|---|---|---|---|
| lag p99 | 0.33 | 0.165 | 0.37 | 0.30 |
| slowest window | 0.82 | 0.46 | 0.61 | 0.41 |
| recovery | 10 | 4.4 | **12.4** | **12.4** |

So **the fourth copy has not removed the late second.** The late seconds reported with those 12.4 s were 23 to 36 and 49, so the lag was normal from the burst's end until the last second.

## What stands in the way

| miss | cause | measurement |
|---|---|---|
| Lag p99 of 0.25 s | A worker that stops before it has published a step delays that step by the detection, at least 0.32 s. One such step of a quarter of the streams is 0.9% of the windows before the burst, and more if the worker had more. Whether it happens depends on the 0.1 s in which the fault falls | The trial on 32 vCPUs had its kill at 10.1 s, after the step, and a p99 of 0.13 s. Its revocations came after 348 and 353 ms |
| Recovery within 5 s | The measure includes the return of a worker, a store and a coordinator. Which of them delays second 49 on a slower host has not been traced. `--events` prints that second's phases beside the restarts | A trial with `--faults workers` once recovered in 0.3 s. Two of the three trials above were late at second 49 |
| A quicker detection of a kill | The kernel closes a killed process's sockets only after it has freed its memory, so a kill looks like a pause at first | Killed at 10.1 s, connections closed at 10.97. With a heap of 950 MB that took 0.2 s |
| A shorter timeout | Healthy workers pause for nearly as long | Windows of that trial's warm-up had pauses of 0.1 to 0.23 s, and once 0.48 |
| 0.75 s at a second failure | Not measured again on the whole desk. It needs a trial of at least 100 s | The first pause's slowest window took 0.64 s: 0.49 until its new lease, and 0.08 waiting to be rebuilt |
