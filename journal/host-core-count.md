# Why short runs waited beside idle cores

This supersedes the pool's use of idle time in [Overload](overload.md#long-runs-beside-idle-cores).

## Problem

The slowest 5% of the desk's interactive runs waited 100 to 270 ms for cores on a host that was 44% idle on average, and evaluated three times as long as a typical run.

Two whole desks at 42a69b74 ran under `perf record -a`, with a sample of the runnable threads every 2.5 ms and a log line for each task. The host is not evenly loaded:

| runnable threads | under 12 | 12 to 29 | 30 to 41 | 42 to 53 | more |
|---|---|---|---|---|---|
| part of the time, seeds 521; 522 | 27%; 23% | 27%; 33% | 16%; 18% | 14%; 10% | 17%; 14% |
| busy vCPUs of 32 | 2 to 7 | 10 to 20 | 23 to 26 | 27 | 28 |

**The host is saturated for about 45% of the time, and this kernel then still has 4 idle vCPUs.** `CorePool` removed a long thread only when under 10% were idle, so it never did. During a sweep, long runs had 10 to 17 cores and short ones 3 to 7.
A short run also displaced only the long threads of its own worker. Thread priorities do not help across workers, because each node is its own scheduling group.

The slowest runs fall in three episodes:

| second | what takes the cores |
|---|---|
| 15 to 21 | the sweep |
| 30 to 32 | The feed's burst and the paused worker's streams give live threads 8 to 12 cores in the two remaining workers, and their collectors 2 to 4 |
| 42 to 50 | the compilers of the restarted worker, coordinator and store, with 5 to 7 cores |

**Wrong guesses.**

- That the kernel puts woken threads on one vCPU, since it boots with `sched_vcpu_pack`. In a C probe, 16 threads of 30 ms ended after 34 ms beside 9 busy threads, and 8 after 37 ms beside 18. `SCHED_IDLE` for the busy ones changed nothing.
  Why the 4 vCPUs stay idle is not established. The wake-ups of halted vCPUs and the kernel's shorter search for an idle core above 85% of load are both possible.
- That the slowest runs meet cold code. Over 93% of their samples were in optimized code or the JVM's stubs. They are five-year runs with 2 to 4 s of work, mostly in restated moments, and up to three times their estimate.

## Changes

| change | its own effect |
|---|---|
| **The pools share their thread counts and CPU time** in a mapped table (cf05220f). The host's other load is its busy time less theirs, which needs no saturation to show | Not measured alone. With the next three rows, `cores` of the slowest 5% fell from 274 and 227 ms to 106 and 135 |
| **A slice passes its last windows to a spare core** (49df5653), by its measured warm-up and time for a window | On 16 cores, a heavy run's warm-up was 10 to 25% of a slice, and one run went from 16 to 28 slices. No gain in latency is established, because the slowest runs come when no core is spare |
| Runs of all classes wait for warm workers that cover the host (9490f918) | A risk run had lost 2.8 s on the restarted worker. In the next trial it got no task there, and was throttled for 2 s instead |
| **A download's frames are packed on several threads,** and the client writes its batches without a copy (2c596077) | A five-year run's mean download fell from 55 and 51 ms to 44 and 44, and a one-year run's stayed at 17 to 22. Before, the gateway alone needed 44 ms for 127 MB and the client alone 24 |
| Long runs are throttled only beside a short run, and the medium class ends at 12 s instead of 9 (6f519c11) | See the last trials. A five-year risk run has 10 s of work, and had waited 2.4 to 3.9 s for a sweep's slots. That limit was chosen from this load |
| A short task counts its class's part of the memory as affordable (6f519c11) | By reading, the cause of a run that evaluated 8 slices on one thread, for 434 ms. Not measured |

A counter in shared memory had been [rejected](host-budget.md#options), for a paused worker's entries and for the load that it cannot see. [The disk's table](disk-window.md) had since solved the first, and both now use `ProcessTable`.

## What failed

| attempt | outcome |
|---|---|
| Long runs always leave an eighth of the host idle (cf05220f) | They yielded to the restarted nodes' compilers too. Minute runs were throttled for 1.3 to 2.0 s, and the host had 24 busy vCPUs where it had had 27 |
| A lower weight for the repeated warm-up of stages (9490f918) | Minute runs took two slices, and up to 6.2 core-seconds instead of 3.8. Risk runs gained nothing. Reverted |
| More slices for every short run: `SHORT_CPU_WEIGHT` of 0.1 | A five-year run had 16.5 slices instead of 11.3. Its evaluation fell by 7 ms, and its wait for cores rose by 15. The p50 was 0.20 s instead of 0.17, in one trial that also had a slower disk |
| Downloading during the evaluation | Not built. A short run's slices end together, and nothing may be read before the commit |

## The submission and the other fixed costs

Marks in the gateway, the worker and the client gave this order on 16 otherwise idle cores, in ms:

| HTTP request and four parallel reads | compiling | lookup of a repeat | checks and plan | fence and quota | to the worker | its compilation and loading | staging and commit | reply and download's first byte |
|---|---|---|---|---|---|---|---|---|
| 3.2 | 2.7 | 0.8 | 4.3 | 1.6 | 2 | 5 to 8 | 8 to 15 | 8 to 10 |

That is about 40 ms, in some 25 steps of which none exceeds 3 ms apart from the disk's. Overlapping the reads that allow it would save about 2 ms, so **the submission is unchanged.**

## Trials

`DeskBenchmark --warm-up 60 --seconds 50 --drain 20 --no-check`, under `perf record` and with a log line for each task. Each commit had a new machine with at most 0.1% of steal, on which seed 521 ran first. **The commits did not alternate, and differ in
the other work of this release.** The cells have seeds 521 and 522, in seconds. No run failed.

| measure | target | 42a69b74, before | 22ae6436, the first four changes | 66c3c3f8, all six |
|---|---|---|---|---|
| interactive p50 | 0.15 | 0.17; 0.19 | 0.17; 0.17 | 0.18; 0.18 |
| its p99 | 0.75 | 0.77; 0.79 | 0.61; 0.81 | 0.60; 0.81 |
| its slowest run | | 1.11; 0.99 | 0.79; 1.27 | 0.61; 0.82 |
| `cores` of its slowest 5%, ms | | 274; 227 | 106; 135 | 95; 189 |
| sweep | 8 | 9.0; 4.8 | 13.3; 8.4 | 8.7; 4.3 |
| slowest risk run | 4 | 3.9; 4.3 | 8.9; 3.6 | 4.4; 3.4 |
| slowest minute run | 3 | 1.9; 2.8 | 2.8; 2.8 | 10.4; 5.3 |
| slowest large run | 20 | 12; 15 | 21; 18 | 12; 27 |

Two more trials, of 22e0e697 with seeds 541 and 542, had a p50 of 0.17 and 0.15 s, a p99 of 0.82 and 0.53, slowest minute runs of 3.6 and 1.5, and slowest large ones of 28 and 12.

**The p99 has no margin and still misses with some seeds, the p50 is unchanged, and minute and large runs have become slower.** In seed 522 those were throttled for 3 to 6 s during the burst, and a large run that ends later also keeps the next one from its memory.
So runs can now always have threads for half of the host, which lies between the old pool and that of 66c3c3f8. That rule has unit tests, and is not in these trials.

## What is left

- **The pause during the burst.** Five of seed 522's six slowest runs were due between 30.4 and 31.5 s, when long runs had one core. Live threads, collectors and the other roles took 22 of the 28 busy vCPUs, and the runs waited 140 to 270 ms for cores and 140 to 280 in pauses.
  Only less live work and garbage would help, or a priority for short runs nearer to that of streams. `-XX:JavaPriority2_To_OSPriority=2` in the workers would test that.
- **The disk's slow mode.** Three of seed 521's seven slowest runs waited 220 to 240 ms for `fsync`, as three copies of 27 MB must. It also took 1.4 s of the slowest risk run, beside 1.3 s of throttling and 0.7 lost to the pause.
- **Memory decides threads.** A staged task that finds little free memory gets one thread, and keeps it after the memory has become free. The minute run of 10.4 s evaluated for 7.4 s in that way. Large runs waited up to 10 s for memory while two workers were down.
- **Stage threads idle** while their slice evaluates its rows, so a risk task's path is a quarter of its work on 10 to 16 threads. The pool and the slots count them all.
- **A slice's split costs CPU time on an idle host,** by a fifth of a slice each time. A five-year run's work rose from about 0.94 to 1.07 core-seconds between the first and the last commit, which was not traced to it.
- **The p50** is evaluation for 63 to 70 ms, download for 29, submission for 24, cores for 20 and pauses for 10.
- **`--rate-factor 2` was not run again.** By these traces the host is already saturated for 45% of the time, and twice the results need about 600 MB/s of a disk whose slow mode has 470.
- No fault campaign or history check was run for these changes alone. They change neither staging nor commits. With forced splits, a desk of 600 instruments passed its two checks of values.
