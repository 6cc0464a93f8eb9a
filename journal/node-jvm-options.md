# JVM options of the nodes

## The workers' collector

With the parallel collector, collection was 16% of a worker's profile, nearly half of it page faults.
Bar blocks and result parts are arrays of megabytes that survive a young collection, so it copied them.

CPU-seconds of both workers for an `intraday` run without cached bars: the mean of 6 runs, at a load
average of 40 to 70.

| options | user | system |
|---|---|---|
| parallel (52af5cd) | 5.2 | 0.77 |
| parallel, huge pages | 5.0 | 1.24 |
| parallel, huge pages, full heap from the start | 5.1 | 0.31 |
| G1, huge pages, a heap that grows early and never shrinks (chosen) | 4.6 | 0.29 |
| G1, huge pages, full heap from the start | 5.1 | 0.28 |

Only the system times differ by more than the noise. A small initial heap keeps a worker small until it
has work; afterwards it keeps its memory. Workers with a share of 2 cores or fewer use the serial
collector.

| worker that has had no task | resident | proportional | CPU |
|---|---|---|---|
| serial, after 60 s | 95 MB | 67 MB | 0.7% to 0.9% of a core |
| G1, just after its start | 112 to 116 MB | 85 to 89 MB | not measured |

## Compilers and carriers

A tiny run cost the coordinators over 100 CPU-ms, with a flat profile: a fifth was compilation, and
a fifth thread wake-ups. Code that runs once a request stays interpreted for 200 requests.

Median milliseconds at f10caf8 on 8 cores of a quiet machine, one cluster start for each row. `daily`
was timed twice: early, and after the `intraday` runs. Polars took 1,611 and 810. Answers were not
compared in this experiment.

| variant | `intraday` | shared | `daily` | shared | tiny run | coordinators' CPU a tiny run |
|---|---|---|---|---|---|---|
| as committed: C1 only in coordinators | 628 | 420 | 385, 366 | 120, 190 | 28 | 38 |
| C2 in coordinators | 577 | 303 | 369, 273 | 143, 88 | 25 | 47 |
| 2 slots instead of 4 | 515 | 272 | 310, 243 | 109, 83 | 26 | 36 |
| 3 carriers and huge pages in all nodes | 538 | 279 | 333, 266 | 111, 96 | 20 | 25 |
| C1 after 10 calls; workers' full heap from the start | 539 | 271 | 300, 237 | 100, 107 | 19 | 28 |

The first row ran first, and its stores' system time was up to five times the others', probably from
the VM's first touch of its page cache. So it is not a fair control.

Adopted: early C1 everywhere, and C1 only with 3 carriers for coordinators on one machine of at most 8
cores. C2's own 14 ms a tiny run ends with the warm-up, so larger deployments keep it. Few carriers are
unsafe for the other roles: see [shared-bar-blocks](shared-bar-blocks.md).

## Thread priorities

Under the desk's load, streams waited for the CPU behind batch tasks. Batch threads ran at nice 10 from
a236770, and at nice 5 from ee161ac, because a starved thread can delay a safepoint for the whole JVM.
Neither the gain nor that risk was measured by itself.

## A new worker's warm-up

A restarted worker's first run took ten times as long as a warm one. To find out why, one worker with
TLS was restarted on 8 cores, and ran a daily flow over 3 million rows of 8,000 instruments six times
without cached bars. We expected class loading and interpretation. Half of its CPU time was C2's.

Each row is one or two restarts; the control is five.

| variant | first run, s | C2, CPU-s | all threads, CPU-s |
|---|---|---|---|
| control | 2.7 to 3.0 | 13.0 to 13.6 | 25 to 29 |
| ahead-of-time cache, trained on all roles in one JVM (99 MB) | 1.8 to 2.3 | 12.6 | 26 to 29 |
| the same without its method profiles | 2.5 | | 27 |
| the same with `AOTCompileEagerly` | 3.0 | | 39 |
| ahead-of-time cache, trained on a worker (55 MB, ef47d3e) | 2.3 | 11.4 | 27 |
| C1 only | 3.8 | 0 | 19 |
| the default C1 thresholds | 2.6 | 10.5 | 25 |
| `Tier3DelayOn=1` | 2.9 | 12.0 | 30 |
| 8 compiler threads instead of 4 | 2.2 | 14.5 | 28 |
| and `MaxInlineLevel=9` | 2.3 | 17.1 | 31 |
| and `InlineSmallCode=1000` | 2.1 | 11.2 | 24 |
| and `FreqInlineSize=150` | 2.1 | 10.3 | 26 |
| and the last two (chosen) | 2.0 | 8.0 | 21 |
| 8 compiler threads and the worker's cache | 2.0 | 12.3 | 24 |

The warm `intraday` job kept its speed: 2.44 times Polars' with the new options and 2.47 with the old,
and 5.3 and 5.0 with shared bars.

JDK 25's cache holds no compiled methods, so it cannot remove C2's work. Beside the chosen options it
would save 0.2 to 0.5 s once a process, for 110 CPU-seconds of training after each build. It was
removed. Nodes no longer inherit the command line's cache either: it saved 0.2 CPU-seconds, and only
`cluster up` had it. So `cluster up`, `fenceline node` and the benchmarks now start equal JVMs.

A warm run takes 0.17 s, so a first run is still twelve times as slow. Until a JDK caches compiled code,
the [scheduler](scheduler.md) hides that by keeping runs off cold workers.

## An idle worker

Eight workers with TLS, the serial collector and C1 only ran side by side. CPU is over seconds 20 to 40.

| variant | resident, MiB | of which private | CPU-s to start | idle CPU |
|---|---|---|---|---|
| early C1 | 91 | 68 | 2.8 | 0.94% |
| the default thresholds | 85 | 63 | 2.3 | 0.83% |
| early C1, native heap trimming, a fixed archive address | 87 | 58 | 2.9 | 0.92% |
| and the worker's cache | 101 | 54 | 2.7 | 0.46% |

A cache maps and links all its classes at start, so it raises the resident size. Trimming was adopted.
The fixed address was not, because it only turns private pages into shared ones and gives up address
randomization. Among 1,000 nodes a worker then took 93 MB instead of 124, and 0.3 to 0.5% instead of
1.1%. Part of that CPU gain is from idle workers no longer waking for progress reports.

## The servers' collector

A store's memory grew from 386 to 748 MB in 30 minutes with 11 MB live. Its log showed why: the parallel
collector promoted the blobs in flight at each pause, and collects the old generation only when it is
full. Its first pauses took 20 ms or more, because it copied the start-up objects again and again.

Pauses in milliseconds (p90, maximum) after second 15 of one `LiveBenchmark` run on 8 cores:

| options | coordinator | store | gateway |
|---|---|---|---|
| parallel | 22, 25 | 25, 37 | 42, 46 |
| G1, 128 MB young, a 10 ms goal | 14, 19 | 10, 36 | 10, 27 |
| G1, promotion at age 2, and 128, 64 and 256 MB young (35dc976, a later build) | 21, 21 | 9, 13 | 11, 23 |

The gateway's young generation was then raised to 1 GB, because an import keeps 100 MB of arrays alive:
100 million rows took 68 to 74 CPU-seconds with 256 MB, and 61 to 62 with 1 GB. At 1,000 to 2,000 commits
a second, coordinators pause for 0.4 to 2.8% of the time and at most 16 ms.

Workers got regions of up to 16 MB. With 1 MB, each bar block was a humongous object and started a
marking cycle: 16 rounds of the `daily` job had 117 pauses of 1.84 s in all, and then 57 of 1.09 s. Its
time fell from 370 to 293 ms.

## The gateway's regions

Under a steady feed, a gateway's memory rose in almost every minute: 1,088 MB after one, 1,776 after 10 and 1,981
after 30. In another run on a saturated machine it had stayed between 315 and 813 MB, so I did not take it for a leak.
My explanation, not traced in G1: the young generation may fill the whole heap, so each of compaction's humongous
columns expands it. Four minutes of each option, one run each on a busy machine:

| Young limit; regions | MB after each minute | Pauses after the first minute: count; sum | Lag p99 |
|---|---|---|---|
| 1 GB; 4 MB | 1,088, 1,166, 1,251, 1,394 | not logged | |
| G1's default; 4 MB | 624, 361, 403, 394 | 458; 3.0 s | 110 ms |
| G1's default; 16 MB | 1,473, 660, 387, 636 | 256; 2.1 s | 96 ms |
| 1 GB; 32 MB | 848, 980, 1,081, 1,158 | 75; 0.5 s | 76 ms |

The default limit is smallest, but shrinks and grows the heap all the time. I chose 1 GB with 16 MB regions, which
leaves a user's smaller heap enough of them. Its 30 minutes held 1,735 to 1,849 MB from minute 2 to 20, and 392 to
2,108 afterwards, beside heavy work. So it is level sooner, but not smaller. An import of 100 million rows took
14.2, 13.7 and 13.0 s against 14.3, 13.9 and 12.6, and ended with 3.0 to 3.2 GB resident against 2.2 to 2.7.
