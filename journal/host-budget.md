# One budget for a host's cores

## Problem

Under the whole desk on 32 vCPUs, the slowest 5% of interactive runs waited 4 to 48 s for a slot and 1 to 4 s for a core. On 4 cores, 12 workers
finished 8% of the runs that 2 did. A log of every task of a half-sized desk on 16 cores showed why:

- Work was measured in wall time. The scale of the estimates rose from 1.4 to 24, where CPU time gave 1 to 4. Interactive runs of 0.5 CPU-seconds became
  long and waited behind a sweep, and a run of 60 ms was cut into four tasks.
- Interactive runs need 0.05 to 5 CPU-seconds, so their sizes overlap those of minute and risk runs. One limit of 3 s put the largest behind sweeps.
- A run of 13 ms became long because its owner had submitted a minute run just before.
- Slots belonged to processes. With two of four workers down, half of the cores had no slot.
- The JDK starts a carrier of virtual threads on whichever thread needs it, and the carrier inherits that thread's priority. In a small test, 6 of 10 had the lowest.

## The kernel's part

**A wrong guess:** each node has its own session, so I expected Linux's automatic groups to defeat the threads' nice values. A Python model
had four sessions on 16 cores, each with 3 busy long processes and 6 short ones that computed for 40 ms at nice 5. Each row is one trial of 2 s, in ms:

| sessions | long work | mean of a short burst | mean delay of a reply | longest wait of long work |
|---|---|---|---|---|
| one for each node | nice 10 | 68 | 0.9 | 42 |
| one for all | nice 10 | 74 | 0.7 | 37 |
| one for all workers | nice 19 | 70 | 0.6 | 105 |
| one for each node | `SCHED_IDLE` | 43 | 0.5 | 71 |

Sessions and nice values hardly matter. I think that a waking thread finds no idle core, and joins another short one. `SCHED_IDLE` avoids that, but with twice the long
processes one waited 290 ms, which a safepoint would too. So the nodes keep their sessions, and the aim became to leave cores idle.

## Options

A counter in a file that a host's workers map was not built. It needs heartbeats for a paused worker's entries, and does not see collectors, compilers or other roles.
A thread's own time in the run queue sees them all and needs no shared state. `CorePool` raises its limit additively and lowers it multiplicatively by that time, every 20 ms.

`DeskBenchmark --classes interactive,sweep,risk --warm-up 20 --seconds 25 --drain 12 --faults none --no-check --seed 2` ran with 4 workers on 16 cores, which is
twice the desk's rate for each core. Each row is one trial with 75 interactive runs, and the machine's other 16 cores were saturated by builds. Times are in seconds.

| commit | change | interactive p50; slowest | its mean `cores`; `queue`, ms | sweep | slowest risk run |
|---|---|---|---|---|---|
| 7fbf2633 | none | 0.29; 1.17 | 79; 20 | 16.5 | 5.8 |
| 9fe9bd7d | CPU time and three classes, the new `CorePool`, early carriers, and `SCHED_IDLE` | 0.26; 1.07 | 37; 15 | 16.8 | 4.1 |
| eff398de | **nice 10 instead** | 0.25; 1.04 | 43; 22 | 14.5 | 3.6 |
| eb12e57d | slots by host, the hedges' budget, and reserved slots for a short run's share | 0.25; 0.63 | 52; 4 | 14.1 | 3.3 |

Beside the pool, `SCHED_IDLE` gained nothing, and safepoints took 0.7 s to reach in all instead of 0.5. It can also starve, and threads and plug-ins' processes inherit it for good.
The early carriers were not measured alone. The last row has no faults or spares, so its gain is probably that of the reserved slots.

With all faults and 50 s, 7c8255b7 gave a p50 of 0.22 s and a p99 of 0.79 s in 150 runs, a sweep of 16.6 s and a slowest risk run of 4.9 s. It also has the host's
shared blocks, the paced disk and the shorter submission.

## The half-sized desk with faults

The same machine ran all classes at half their rates, with 250 streams and all faults. That load saturates 16 cores, so the trials are noisy: two earlier ones of
unchanged code had a slowest interactive run of 9.7 s.

| commit | interactive p50; slowest | sweep | slowest risk run | a stream's first window, p50 |
|---|---|---|---|---|
| before | 0.91; 18.8 | 48 | 56 | 15 |
| 3a9f1846: CPU time and three classes | 0.73; 8.7 | 25 | 20 | 10 |
| eb12e57d | 0.91; 9.8 | 49 | 39 | 21 |

**The last row is no better, and its cold start is worse.** The workers' collections of up to 570 ms moved healthy workers' streams twice in its warm-up. I also suspected the reserved slots,
which doubled the short tasks while everything was slow, so b1d3704e gives a share only while at most four users have short runs.

One short run of that trial waited 4.5 s for a slot. Reading the code gave two causes, which tests then reproduced: streams that had moved took the memory that long tasks had left, and a long retry
held a worker against all tasks. Both are fixed in cf53ad4a. The gains of these two commits, of the medium blocks' own queues (d3b4028f) and of keeping short tasks off a restarted worker (7c8255b7) were not measured alone.

## Many workers on few cores

Eight clients ran daily summaries in a closed loop, on 4 cores that they shared with all nodes. The figures are from the second 35 s. The clusters of a row ran at once, on separate cores.

| commit | runs a second with 2 workers; with 12 | tasks a run with 12 | their compilers' cores |
|---|---|---|---|
| 9fe9bd7d | 11.5; 1.2 | 6.4 | 1.75 |
| eb12e57d: spares get no tasks | 11.8; 4.9 | 1.1 | 1.06 |
| 7c8255b7: spares own no blocks, and the workers share their blocks | 11.2, 11.0; 9.3, 8.4 (two trials) | 1.1 | 0.31 |

That is 83 and 76% of the rate of 2 workers, against a target of 80%. The two active workers of the 12 had half the heap of the other cluster's.

## Left

[Overload](overload.md) and [1,000 nodes](thousand-nodes.md) continue this list, and replace the pool's use of the run queue.

- In the whole desk, the slowest interactive runs come in the seconds after a worker restarts and a large run starts. They wait for cores and collections.
- Stalls are still measured in wall time, although a wait in `CorePool` counts as progress.
- A short run still has a task for about every 40 ms of work. One to three leases need threads within a task.
- Short threads are bounded by slots only, and spares still run streams and partitions.
