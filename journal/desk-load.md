# The desk at its peak

## The load does not fit a disk

One column for 8,000 instruments over three years is 48 MB. Ten minutes of runs with three copies would be 400 GB. So in `DeskBenchmark` only `--per-key-fraction` of the runs publish a value for each instrument. The others compute the same signal and publish a summary of it. Every result is downloaded inside the timed interval.

## Roofline

Single-thread CPU time on a busy machine, for 8,000 keys:

| work | cost | cores at 5 runs a second |
|---|---|---|
| the four daily flows, with sweeps | 0.7 to 3.7 ms a window, about 1.3 s a run | 8 |
| the two minute flows | 183 and 340 µs a bar | 2 |
| coordinators, gateways and stores (measured in the full run) | | 7 |

A sweep is then about 260 core-seconds, or 11 s on 24 cores. The best sweep took 10.5 s. Revisions were 43% of a worker's samples: with 2% of cells revised within five bars, a cross-section under a lookback changes for every key in each of those bars.

## Task sizes

- Slots were divided by all runs, so beside a sweep another analyst's run lost its parallelism. Tasks are now sized by the owner's share.
- On four hosts, runs were slow beside the feed while task threads were idle. My hypothesis: 24 tasks of 40 ms each hold a slot through a slow grant, staging and commit. Commit 04d502b makes a task at least four grant latencies long. Its own gain is **not measured**: my check ran at a load average of 300 and showed only CPU starvation.

## The full run (commit e52c2d5)

Ten minutes on 32 cores with all faults: interactive p50 0.73 s and p99 7.7 s, sweeps 10.5 to 86.5 s, live lag p50 179 ms and p99 21 s. Three of 50 streams stopped; the one whose error was printed had missed its deadline after a worker was killed. In quiet 15 s intervals, p50 was 0.2 to 0.6 s and lag p99 about 0.3 s. The tails follow the worker faults.

In three profiles from that run, 25% to 53% of a worker's samples were in `SmallSegments.combine`, which no run without faults had shown. A stream that moves rebuilds its lookback from bar blocks. Its key filter is part of the block id, so each 300-key stream merged the uncompacted feed of all 8,000 keys for itself. CPU time for one such stream over 20 s of trades in 2,000 batches, three JVMs each:

| design | ms |
|---|---|
| combine all keys | 319 to 458 |
| drop the other keys while combining (commit a231a24) | 197 to 290 |
| **do not combine for at most 512 keys** | 89 to 201 |

I expected the filter to remove most of the cost, but it still decodes every row. The full run was not repeated with this change.

## A scan pool for streams

A stream's catch-up waited in the same low-priority queue as batch scans, often on another worker. It now
scans locally on threads of its own. In 4 minutes on four saturated 8-core machines, with 4 workers killed
and 4 paused, no stream stopped and the greatest lag was 6.8 s. The hardware and the length differ from the
full run's, so this does not measure the change's own gain.

## The tail under faults

One fault a minute touches more than 1% of the runs unless it is over in under a second, so p99 is set by
detection and by what a restarted worker does. The runs below used `--trades 50000000` for 80 to 170 s. Each
also contains others' gains in stage 2, the live aggregator and the transport, so no row isolates one change.

| commit | machine | per-instrument runs | interactive p50, p99 | sweeps | lag p99 |
|---|---|---|---|---|---|
| 789a365 | about 25 of 32 cores free | 5% | 0.24, 1.58 s | 13 s | 940 ms |
| d52c574 | about 19 free | 10% | 0.56, 3.52 s | 40, 8 s | 256 ms |
| e97c627, with a 30 ms pause target | about 17 free | 10% | 1.31, 5.32 s | 108, 44 s | 7.0 s |
| 88922a8, three runs | idle | 10% | 0.25-0.29, 2.08-2.52 s | 16-23 s | 156-290 ms |
| 6d18545: [merged sweeps](sweep-groups.md) | partly shared | 5% | 0.16, 0.72 s | 3-4 s | 1.4 s |

In the third and the last row a worker failed in the same second as the scheduler's coordinator. A new
scheduler waits 3 s for a worker that it has never heard from.

- **Report timeouts** (eb3b551). A paused worker lost its leases after 0.33 to 0.5 s instead of 1.5 s. My first
  version lowered the timeout with wall time, so an idle worker earned the minimum without evidence: a cold
  run over 3 billion rows lost 55 healthy leases and failed. Only time covered by reports lowers it now.
  On an overloaded machine a few healthy leases are still revoked each minute, at the cost of a short task.
- **The revocation budget** (dc4f287). It was spent once a tick, not once a worker, so the last leases of one
  paused worker waited 2.0 s.
- **Cold workers.** A restarted worker is several times slower for 10 to 15 s. Revoking its stragglers
  (eb3b551) left 3 of the 15 slowest runs waiting 2 to 2.9 s for the revocation, and missed the slowest. With
  warm-up copies instead (e97c627) it takes no range task until it has computed 30. Speculative duplicates
  were not built: they need new rules in the gate, and a run would still wait for the threshold.
- **Scan order** (789a365). Scanning a flow's earliest bars first overlaps staging with scanning. It also put
  the retry of a late window behind the whole run, and so past its deadline; retries now have priority.
- **Not measured alone:** asking all three owners for a cached block, longer tasks under contention, and
  spreading 50 streams over about 4 workers instead of 2.

## Workers' pauses

Young collections of 100 to 800 ms looked like copying. They were 85 to 95% system time: the first touch of
memory is slow on these virtual machines. A 30 ms pause target and a smaller young generation therefore did
not help. Shenandoah takes those faults outside its pauses. Three alternating runs each on an idle machine:

| collector | interactive p99 | lag p99 | CPU seconds |
|---|---|---|---|
| **G1** | 2.52, 2.09, 2.08 s | 193, 290, 156 ms | 3,226, 2,825, 2,973 |
| Shenandoah (`FENCELINE_WORKER_JAVA_OPTIONS=-XX:+UseShenandoahGC`) | 2.49, 2.22, 2.15 s | 159, 105, 278 ms | 3,151, 3,109, 3,133 |

There is no difference beyond the noise, so G1 stays.

## The full run, repeated (commit 6df257d)

With twice the trades and five times the per-instrument runs of the first: interactive p50 0.15 s and p99
0.84 s, sweeps of 2.4 to 8.4 s, and lag p99 117 ms. No healthy lease was revoked after the warm-up. Leases sum
to 0.73 s for the median run, against about 0.35 s of stage 2 on one thread; the rest is lookbacks, staging and
slower shared cores. The p99 target holds at 12 runs a second and breaks at 18.

## Slower figures at 3d50aec

Two full runs gave an interactive p50 of 0.20 s and p99 of 1.50 and 1.65 s, where one run of 6df257d on another
machine had given 0.15 and 0.84. Sweeps raised the p50 2.4 to 2.5 times instead of 1.6. Three short alternating
pairs of 9491b04 and 75eba62 (docs/performance.md) have equal medians and similar CPU time, and 9491b04 misses the
sweep ratio there too, so most of that difference is probably the machine.

The tails are open. In those pairs 75eba62 had a live lag of 0.8 to 2.7 s in every run, and 9491b04 in one; the full
runs of 3d50aec never exceeded 0.34 s. Its slowest year run was longer in each pair, and the whole command took 6
to 15 s longer. I kept only the summary tables, so I do not know which fault caused the lags. Untested suspects:
joins are 15 to 50% slower (610c07d), so a standby may not be ready for an early second fault; a cold worker's
report timeout is longer (84d0dc8); and the gateway's larger regions. Next: the same pairs with the report's
lines for each fault.

One such run of d8d75c2 on another machine did not reproduce the lag: its maximum was 319 ms, with an interactive
p99 of 1.69 s. Its slowest year run took 8.1 s.

### The live lag after an early second fault

`LiveBenchmark --phases kill,kill,pause,kill --workers 3 --narrow-streams 50` strikes every 8 s, which tests the
first suspect. The greatest lag after each fault in ms, one run each at a load average of 45 to 60:

| code | kill | kill | pause | kill |
|---|---|---|---|---|
| addffd04, an aggregator on every worker | 291 | 293 | 499 | 1,238 |
| [partitions](live-partitions.md) | 302 | 278 | 339 | 251 |

The old design reproduces a lag of that size, and only after earlier faults. That fits a standby that was still
loading its lookback, though I did not trace it. A standby now copies bars that a host already has, and the code
of the slower joins is gone.
