# Which special cases earn their place

## Problem

The scheduler of release 0.3.0 had 58 numeric constants. Most rules came from one bad trial each, and were not measured again
after the engine changed. Three other pieces of code replace or bypass a library for speed. Each was switched off alone.

## Queueing and task size, in simulated time

On a shared machine the noise was as large as these effects. `LoadModel` therefore runs a desk's load on the production scheduler and
gate with a manual clock: 4 workers of 8 slots on 16 cores with two threads each, whose short tasks get the CPU first. Its estimates
are between 3 times too low and 3 times too high. It models neither caches, memory bandwidth nor buckets.

Each row has four seeds of two minutes at 1.2 times the model's rates. Latencies are in seconds, and those of sweeps are of single runs.

| removed | interactive p50, p99 | sweep p50 | risk p50 | minute p50, p99 | CPU seconds | outcome |
|---|---|---|---|---|---|---|
| nothing | 0.23, 0.40 | 7.99 | 2.28 | 8.64, 16.7 | 7,407 | |
| one user's long runs get half of the slots | 0.23, 0.40 | 7.21 | 2.32 | 8.64, 16.7 | 7,407 | **Removed.** Long tasks now have their own slots |
| a cost correction for each input | 0.23, 0.39 | 7.95 | 2.27 | 8.64, 16.6 | 7,401 | **Removed** |
| any correction by earlier runs | 0.25, 0.39 | 7.85 | 2.26 | 8.43, 16.5 | 7,310 | Kept |
| the limit on a sweep's samples in that correction | 0.23, 0.40 | 7.81 | 2.26 | 8.62, 16.6 | 7,393 | Kept: at 0.7 times the rates, p99 rose from 0.32 to 0.34 |
| bursts | 0.23, 2.56 | 7.59 | 2.28 | 8.49, 22.9 | 7,374 | Kept |
| the higher weight of CPU time in long bursts | 0.24, 0.47 | 10.20 | 2.16 | 6.69, 24.9 | 8,168 | Kept |
| the lower weight in short bursts | 0.33, 0.52 | 7.25 | 2.15 | 7.86, 15.7 | 7,038 | Kept |
| the upper bound on the least task length | 0.23, 0.40 | 7.78 | 2.72 | 8.56, 16.8 | 7,326 | Kept |
| the longest task length | 0.23, 0.40 | 7.17 | 2.33 | 8.58, 32.9 | 7,282 | Kept |
| the order by recent use | 0.23, 0.40 | 7.99 | 2.28 | 8.64, 16.7 | 7,406 | Kept, see below |
| the further slot for a short burst | 0.23, 0.40 | 7.99 | 2.28 | 8.64, 16.7 | 7,407 | Kept, see below |

The last two act only when more users wait than there are slots, which this load never causes. They were
[measured in that case](hedging-and-fair-shares.md#fair-shares). The removed limit had been within the noise on a real cluster too.

## Placement and hedges, on a cluster

One cluster of 4 workers with 3 slots ran `DeskBenchmark --classes interactive --instruments 700`, and a switch changed the rule while it ran.
Other work kept the 32-core machine at a load of 40 to 130. A run is timed inside the scheduler.

| rule | trial | with | without | outcome |
|---|---|---|---|---|
| Prefer a worker that has read the same windows | 12 alternations of 5 s; run p50, p90 | 64, 184 ms | 65, 207 ms | **Removed** for placement by time range. Within seconds every worker had read every window |
| Warm-up copies for a restarted worker | 8 restarts each; the slowest run in the next 20 s | 2,367, 467, 183, 213, 181, 257, 172, 468 ms | 1,784, 644, 441, 458, 363, 447, 445, 388 ms | Kept: better in 6 of 8 pairs |

I expected to remove the hedge of a run's late last task, because its copies had always lost. With warm-up copies it did lose 9 times of 13, in
4,598 tasks. But without them, when a worker was really slow, it won 25 times of 27. It stays.

A trial of the first rule with minute flows met a load of over 300, and showed nothing. The rules for standbys, releases, roll-ups and
retries were not measured again.  With the rules that were added meanwhile, the scheduler has 56 constants.

## "Slow or dead?"

`PeerHealth` is the only class that turns a process's silence into a verdict for the transport, the scheduler and the node list. These
others were candidates for merging into it, by reading:

| class | what it decides | outcome |
|---|---|---|
| `HedgedCall`, `BlobStager`, `LeaderLocator`, `Replicator` | which peer to ask next | They already ask the transport |
| `BlockOwners`, `PartitionClient` | which peer failed a request, and whether its work advances | Kept. A request fails when the transport's ping does, and the rest is about progress, which a live process can lack |
| `StallDetector` | whether a disk is stalled, compared with another disk | Kept. Its store still answers pings; see [stalled disks](stalled-disks.md) |
| `RaftEndpoint` | whether a group has heard a leader | Kept. It is Raft's election timer, and a live process need not lead |

## Libraries

| code | with | without | outcome |
|---|---|---|---|
| `RecordCodecGenerator`, against reflection. The coordinators' CPU time for a commit in `GateCommitBenchmark --shards 2 --streams 500 --commits 400000`, alternating at a load of 45 to 65 | 75, 84, 77, 83 µs | 99, 92, 88, 88 µs | Kept: 13% less |
| `ClassVersionUpgrade`, which rewrites picocli's jar. A call of the command line, from [its entry](cli-startup.md) | 465 ms | 558 ms | Kept |
| `HardwoodInternals`, against the public column reader. Reading and converting a row, from [its entry](import-speed.md) | 131 ns | 231 ns | Kept: 10 CPU-seconds in 100 million rows |
