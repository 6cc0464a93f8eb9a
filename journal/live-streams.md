# Joining and taking over a live stream

## First design: the lookback from bar blocks

Streams share an aggregator, whose time only moves forward, so a new stream cannot rewind it. A stream
subscribes at the aggregator's current time, and copies all earlier steps of its lookback from bar blocks.
Catch-up from the past, recovery after falling behind and a cold takeover are then one code path:
batch until near the present, subscribe, copy the history.

A private aggregator that replays until it reaches the present was not built. It would need its own
handover, and folding a record costs about 500 ns there against 17 ns in a block.

The seam test (`WorkerIT`) failed at its first run, with a window of 5 bars and a lookback of 80. I
suspected the seam. A brute-force check showed that the batch part was wrong too: stage 2 lost
revisions when a flow had `first_release` and a window longer than its bar. a9678a5 fixed it.

## Second design: the lookback from the aggregator

Bar blocks are keyed by a stream's keys, so 25 streams that moved after a fault each merged the same 4,000
feed batches. The desk's lag p99 was 21 s. The first design's last commit is c918ec4.

Since e2e5b39 the aggregator keeps every version instead of the newest, for about 1% more rows. That is enough
to compute any earlier step, first releases included: 15 to 30 ms for 300 keys, and 200 to 300 ms for 8,000.
Rejected on estimates:

- Keeping each scan's recent steps helps only a stream whose aggregates and keys were already computed.
- Starting an aggregator one lookback early helps only its first stream.

A bug that failed every new stream showed what happens under repeated joins. Each stream was a second
further behind than the last, and reloaded the whole view. So the view keeps 5 s more than it needs, and
nothing expires for 5 s after a reload. Subscriptions take turns with advances, and an aggregator outlives its
last stream, because a paused worker gets standbys soon after it has lost its streams.

## From the as-of time to the subscriber

One stream over 8,000 keys on 8 busy cores at 862135d, traced with timestamps in every process. Median ms:

| seal and poll | close the step | evaluate | stage | commit | read back | encode, send, decode |
|---|---|---|---|---|---|---|
| 4 | 9 | 2.5 | 6 | 3.4 | 2.6 | 3 |

With 204 streams no hop dominates. The lag is the CPU time of the burst, about 4 ms a window over all roles.
3163279 took p50 from 193 to 135 ms and p99 from 284 to 229 ms, in one run each. I measured its four changes
only together:

- A scan selects each stream's keys. On the streams' threads that was 10% of the workers' CPU time.
- Standbys evaluate 200 ms late. They were a third of the evaluations.
- A live window is staged, and read back, without a change of thread.
- The gateway polls for the next window 250 ms later.

Staging and committing several streams in one request was not built. Stores already share their fsyncs,
and shards their log entries.

## Takeover

The target is a gap of 1 s when the owner is killed. A cold worker must download the lookback and
rebuild its view: 41 s of the feed is 6 million records, which I estimate at 3 s of folding alone.

| design | killed | paused | conditions |
|---|---|---|---|
| cold takeover (52af5cd) | 14 to 24 s, for either fault | | a burst of 15 million records in the lookback; load average 36 |
| hot standby | 0.50 s | 1.59 s | one trial each, no burst; load average 55 |

The rows are not a controlled comparison. The standby computes every window without publishing it, so
its gap does not depend on the lookback, and it doubles a stream's CPU time and memory.

## Replay

A replay of 196 s of the feed took 10.5 s and 62 CPU-seconds on 8 busy cores (19x real time; the
target is 50x). Its 8 tasks of 25 windows each folded two lookbacks of 41 s first: one to warm up, and
one that only a live subscription needs. f3f8d02 removed the second, and the cost estimate now counts
the first. One thread folds 12x real time, so 8 reach 50x only if a recording is longer than about 9
lookbacks.

With the second aggregator, a task loads its lookback and folds it once, instead of stepping through it. An
estimate of 100 ns a record for that setup gives 8 tasks instead of 6. With the gathering loops (f70c773),
that took 111 windows from 24x to 26x, and a repeat from 36x to 43x, on a busier machine than the next figures.

134 windows replay at 35 to 37x, and at 59 to 62x once the workers have cached the recording and compiled
the code. The first replay misses the target:

- Each worker downloads, hashes and writes most of the 450 MB recording.
- Each task loads 41 s for 17 windows, into 330 MB of new memory. That setup is a third of the CPU time,
  and garbage collection a tenth.

One task for each worker, with the keys divided among its threads, would load the lookback once instead of
four times. It was not built, because the scheduler counts a task as one core.

## The burst on c1a9883

Three runs of `--phases burst --warm-up 35 --replays 0` at c1a9883, with nothing else running, needed 6.5 to
9.1 s to recover, and appends took up to 2.8 s. Four of five runs on older commits had needed none. Just
afterwards a small commit took 11 ms on that machine against 3 ms on another, so its disk or host may have been
slow. [Recovery from a burst](feed-bursts.md) has the cause.

## Joining beside the aggregator's thread

A join ran on the aggregator's thread. Three parts of it stopped the other streams: reloading the view for a
new column or a longer lookback (1 to 4 s), computing the past steps (0.4 s for 8,000 keys and 30 bars),
and searching the view for the changes since the last step. All three grow with the lookback.

| Option | Outcome |
|---|---|
| A second aggregator for the new stream | Not built. Aggregators would multiply, or the old streams would each pause to move over |
| Load in time slices on the aggregator's thread, and write new rows to both views | Not built. A download would still block, and every old row would take the slow path of an insertion |
| Load ahead of the aggregator from a newer manifest | Not built. With short bars the loader never gets ahead |
| Load on the joining thread, and then apply a bounded backlog; do the other two parts in slices of 64 keys under a fair lock | Chosen: 610c07d |

Slices are correct because a past step ignores versions that became known after it, and a join keeps its
rows from expiring. A step that closes during the search lacks revisions for the new stream, so the stream's
first step is fixed only after the search.

`LiveBenchmark --phases steady,steady --seconds 20` on 8 cores, with two streams of 90 bars over all keys
started from the command line in the second phase. The running stream's lag in ms, one run each:

| Commit | Without joins: p50 | maximum | With joins: p50 | p90 | maximum |
|---|---|---|---|---|---|
| 9491b04 | 43 | 83 | 51 | 750 | 1,743 |
| 15d59d0 | 39 | 53 | 60 | 112 | 294 |
| 5dc8931 | 39 | 56 | 55 | 140 | 195 |

I did not profile the remaining lag. A join still competes for cores and the garbage collector, and
applies the last advance of its backlog under the lock. The join itself is slower: 0.44 s against 0.38 s
once compiled, and 0.5 to 0.65 s against 0.36 to 0.5 s for a process's first.
