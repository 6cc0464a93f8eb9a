# What makes live windows late

## Problem

The desk needed 12 s to recover from its burst in nearly every trial, against a target of 5 s. **Wrong guess:** that so constant a figure had one cause, such as a restart.
It is the end of the trial. The burst ends at second 37 and the last window is that of second 49, so 1% of any one late second near the end gives 12 s. The target therefore
needs eight consecutive seconds without a delay of 150 ms, while two of four workers carry the whole load and three nodes restart.

Workers now log each second's slowest late window with its phases, and `DeskBenchmark --events` merges all logs and safepoints. These trials are the whole desk
on 32 vCPUs, with `FENCELINE_NODE_JAVA_OPTIONS=-Xlog:safepoint::utctime` where they have causes. Each pair ran on one new machine, whose first trial is always the slower.

| commit | steal | lag p99, s | recovery, s | slowest acknowledgement, s | first window p50, s | workers, GB |
|---|---|---|---|---|---|---|
| 626814f7, before | 2.6%; 0.1% | 1.85; 0.15 | 10.3; 1.8 | 3.1; 2.4 | 21; 7.6 | 51.6; 47.9 |
| 49f22e74: [one scan](one-scan.md), [pipelined commits](feed-pipelining.md), [larger batches](stream-batches.md), and the disk's order by bytes | 0.8%; not kept | 0.18; 0.18 | 11.4; 12.4 | 0.45; 0.37 | 20; 2.4 | not kept |
| d02d1653: and an earlier fold of the lookback | 11%; 3.8% | 0.75; 0.36 | 12.4; 12.4 | 0.63; 0.61 | 34; 6.1 | 51.0; 49.6 |

The rows have several changes and other machines, so they do not say what one change gained.

## Causes

| when | phase | cause | outcome |
|---|---|---|---|
| any time, for 5 to 10 s | `fsync` 250 ms, `commit` 700, `inputs` 350 | The disk's slow mode. A window waits for three syncs in series, and a commit took twice as long as a store's sync | The stores now bound their bytes in flight |
| while streams are behind | `queue` | Each late window became a blob, a poll and a read of its own | [Removed](stream-batches.md#streams-that-are-behind) |
| the kill | `lost` 440 to 500 ms | A killed process of 10 GB keeps its sockets for about a second, so the 320 ms of silence detect it. Only windows in flight are late | Unchanged |
| the pause | `lost` 2.1 s | Streams without a ready standby waited for the longer timeout | Small ones now move at once |
| the pause | `inputs` | A new host asked the paused worker for key tails, 0.5 s each time | It skips suspected workers |
| the pause, and a worker's return | `inputs` | A host that replaces another has no past steps, and folded them again, with the burst among them | It copies them from its worker's mirror |
| the burst, and all seconds under steal | `inputs` 100 to 1,500 ms | The hosts' folds | 30 to 45% less CPU time, and still the largest phase |
| seconds 43 to 49 | `fsync`, `commit` | The repair of the restarted store, and collections of 75 to 110 ms on both remaining workers | Open |

## What did not help

| option | outcome |
|---|---|
| `MaxGCPauseMillis=40` on one of the two surviving workers | 190 safepoints instead of 142, and 11.1 s in all instead of 8.0. The longest took 186 ms instead of 268, and the eighth longest 123 instead of 127. One trial |
| Compilers at nice 4 on two of four workers, with the live load alone | Reaching safepoints took 1.03 and 1.04 s in all, against 1.03 and 0.87. That trial had hardly a niced thread, so they cannot be the only cause of slow safepoints. The test with batch threads is still open |
| Twice the threads for a lookback | After the warm-up, 16 threads took 2.1 s and 13.6 CPU-seconds, and 7 took 1.9 and 9.8. One run each. d02d1653 has it, and it was reverted |
| Folding a step before its clock entry is synced | Not built. It saves one sync of three, but a new leader can drop the entry, and every host, mirror and stream would have to forget the step. Syncs took either under 20 ms or over 100, so two would rarely have met the target where three missed it |

Under root, `ThreadPriorityPolicy=1` runs the compilers at nice -4, above every stream. They now run at 0, as they do for other users. That was not measured alone.
Each node is its own scheduling group of the kernel, so nice values order threads only within a process.

## At 22e0e697

Two whole desks had a lag p99 of 0.14 and 0.30 s, and recovered in 10.3 and 9.3 s. Both were under 0.25 s within a second of the burst's end, and then had one late second each.

| trial | second | lag, s | largest phase |
|---|---|---|---|
| seed 541 | 47 | 0.31 | staging, 142 ms |
| seed 542 | 46 | 0.25 | a collection, 95 ms |
| seed 542, before the burst | 26 | 0.33 | `commit` 91 to 113 ms and `fsync` 25 to 51, on all three workers |

## What is left

- **Recovery and lag.** One collection or slow sync in the last 8 s decides the recovery, and one late second of 27 the p99. A surviving worker has a mixed collection of 35 to 70 ms every one or two seconds, and the longest take 100 ms or more. Copying objects is most of each, and evaluators' rows are the largest allocation.
- **The burst.** A partition's host needs 0.09 CPU-seconds a second, and 0.55 in the burst: 55% for revisions, 23% for applying rows on one thread, and 20% for new bars. No method has over 7% of it.
- [The first window](first-window.md#what-is-left) and [the CPU time](live-path-cost.md#what-is-left) have their own entries.
