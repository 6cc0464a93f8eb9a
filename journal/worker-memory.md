# A worker's memory

## Problem

Every worker had a 950 MB heap, whatever its machine, and trusted the gateway's estimate of a flow's keys. Three ordinary
datasets made that estimate 25 to 400 times too low, and one run then ended every worker. Blocks had 22% of the heap, which
is eight sessions of one minute aggregate, and a task with more than 38 MB of them restarted its evaluator. A restart lost
all cached segments, and caches once filled a coordinator's disk.

## The pool (af986f2)

An evaluator knows its keys once its blocks are loaded, and has allocated nothing by then. So it reserves at that point,
and never waits for a block while it holds a reservation. Only streams and replays grow later, and a request that would
need their memory fails at once. No cycle of waits can form, on one worker or among several.

| Option after a shortage | Outcome |
|---|---|
| Count every allocation of a row | Not built. A task would hold memory while it waits for more, and fail halfway |
| Return the true key count from a remote column in its error | Not built. An error carries only a code and a text |
| Plan again for 8 times the keys, or the count seen, and then for an eighth of the windows | Chosen. Tasks of one run reach the same plans, and so share their columns |

At first, waiting scans and columns went before tasks, so that a task's inputs would arrive sooner. That was wrong: cold minute
runs ask for thousands of columns, and no task got memory while any waited. I found it by reading, after the full desk had collapsed from
cold caches. Research is now served by age, and block computations leave a third to tasks. The gain was not measured alone.

With 950 MB heaps, and before the catalog counted distinct keys:

| Case | 0.3.0 | af986f2 |
|---|---|---|
| 500,000 contracts, estimated at 20,000 | both workers ended | 5.8 s, against 2.6 s for 20,000 reused keys |
| 20 runs over 8,000 keys, estimated at 20 | both workers ended | all succeeded in 4 s |
| a stream of 8,000 keys, estimated at 200 | both workers ended | it failed with its need of 1,357 MiB; another stream's lag stayed under 33 ms |

## Where blocks live

| Option | Outcome |
|---|---|
| Mapped files, with the page cache as the memory | Not built. Each block would be written on a run's critical path, to the disk that stores sync |
| Native memory that the garbage collector frees | Not built for blocks: nothing says how much is in use. It was the first fallback for segments on a full disk, and exhausted the JVM's direct memory under load. 0a4c277 bounds it |
| An allocator of our own with reference counts | Not built. One counting error would be a wrong result |
| A shared arena for each block, with pins | Chosen. A read after the release throws. Closing one stops each thread briefly: with all blocks dropped before every run, up to 5% of a profile |

The disk tier is written in the background, after 2 s or at once when the memory is three quarters full. It was 2 to 3% of a
profile in which every block was new. Eviction is Greedy-Dual-Size-Frequency on measured CPU time. I did not compare it with
the earlier policy on a trace.

Named files can be changed without a page fault, which [mapped-files](mapped-files.md) relied on. So each file's modification time
is set to the epoch, and any other time causes a checksum. A truncation must be seen first, because the CRC instruction
would end the process past a file's end.

## Few large workers or many small ones

`DeskBenchmark --classes interactive,risk --rate-factor 0.7 --seconds 20 --warm-up 15 --faults none` on 16 shared vCPUs with
6.4 GB of heaps in all. The load average was 20 to 60, so only the CPU and memory say much.

| Workers | Their busy cores | Their resident GB | Interactive p50, p99 in s |
|---|---|---|---|
| 2 | 3.7; 3.7 | 10.8; 10.8 | 0.34, 1.9; 0.29, 1.0 |
| 4 | 6.5; 4.0 | 13.6; 13.3 | 0.49, 4.5; 0.24, 0.8 |
| 8 | 6.1 | 16.9 | 0.40, 1.4 |

Each JVM compiles the same code and keeps its own copy of the blocks, so fewer are cheaper. The default is one for every 8
cores, which leaves two of four when one is dead and one paused. Faults were not measured.

## The desk on 8 cores

Two workers with 2,047 MiB heaps and 2,048 MiB for blocks, as on 16 GB, with one store, on 8 vCPUs of a machine with a load
average of 50. The host's memory was not limited. Each worker ended with 4.8 GB of anonymous memory. No task was planned again.

| Flow, in this order from cold caches | Seconds |
|---|---|
| two 60-session lookbacks over minute bars of 8,000 keys, 5 sessions | 25 |
| `seasonal`, 20 sessions; `pooled`, 60 sessions | 8; 53 |
| `positions`, `performance` and `tail_risk`, 5 years | 2.2; 1.2; 5.6 |

After both workers were killed and started, `positions` took 4.4 s on that machine, in JVMs that had not warmed up.

## What is left

- A reservation is the plan's model for the true key count, and not a count of allocations.
- Blocks in transit are on the heap, outside the pool, until they are copied.
- Streams have no part of the memory for blocks.
- A worker keeps its own copy of each block that it reads, even if the owner is on the same host.

## The real peak on 16 GB

The default cluster ran the desk's flows on 8 vCPUs, with `sysconf` made to report 16 GB, one store, and 66 sessions of minute
bars. All flows succeeded, but each worker reached 6.6 GB of anonymous memory, where its heap and blocks come to 4.3. Such a host
would have killed one. I blamed pinned blocks, but a third less memory for blocks still gave 7.2 GB.

Native memory tracking showed two causes. Closing a block's shared arena waits for every thread, so the releaser fell 1.9 GB behind
the evictions, and those bytes counted as free. The allocator then kept freed blocks until its next trim, up to 30 s later.

One run each of two flows with 60-session lookbacks and then the pooled forecast, on a busy machine, with 1,448 MiB for blocks:

| Variant | Peak of blocks, MB | Peak anonymous memory, MB | The three runs, s |
|---|---|---|---|
| before | 3,376 | 6,338 | 12.1, 11.7, 17.6 |
| new blocks wait while the releaser's backlog exceeds an eighth of the limit | 1,662 | 5,361 | 17.3, 17.8, 17.7 |
| half of the limit, and a trim every 5 s (chosen) | 2,200 | 5,012 | 9.9, 8.9, 16.8 |

A worker's share now also keeps up to 1 GB for that excess. Not built: freeing many blocks in one handshake, which the JDK's arenas
cannot do. Without an arena for each block, a read after its release would return other bytes instead of throwing.

## Medium runs beside long ones

The desk's slowest minute and risk runs waited 5 to 7 s for memory while two workers were down. I expected placement to be the cause. A log of the pool's waits, with 2 workers and 500 streams, showed three others:

- Streams held 2.0 to 2.8 GB of a pool of 4.9, and three tasks of a large run 476 MB each. Medium runs shared the limit of long ones, so they waited for those tasks beside 1.4 GB that was kept for short runs.
- A task chose its threads by the free memory and not by its share, and then waited for the memory of all of them.
- The scheduler counted streams and tasks against one limit, a sixth below the pool's, so tasks also waited in its queue.

Since 626814f7, medium runs have their own rank and may use half of the short part, and the scheduler and the pool use the same `MemoryShares`. A task that still waits for 300 ms is hedged. Taking memory from a large task was rejected, because it
would lose seconds of its state.

`DeskBenchmark --classes minute,large,risk,live --feed-rate 20000 --warm-up 25 --seconds 40 --no-burst --faults none` ran once with each build on 16 cores. **The seeds differ, and the first had 12% of steal,** so only the waits say much. The changes were not measured alone.

| build | minute runs' mean wait for memory; in the queue, ms | risk runs' | slowest minute; risk run, s |
|---|---|---|---|
| before | 871; 305 | 1,642; 1,432 | 9.9; 17.9 |
| 626814f7 | 0; 4 | 0; 106 | 1.7; 6.4 |

Large runs still queued for about 6 s, for the memory that the streams hold.
