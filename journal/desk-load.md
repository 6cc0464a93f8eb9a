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

## What is left

- Every worker with a stream or a standby folds the whole feed.
- Flows share bars but no later node, so each run of a sweep computes `cs_rank(ret)` again.
