# One account for the live feed's memory

## Problem

Four scripts, each of plain use, made both workers of 950 MB exit with `OutOfMemoryError`. They reached different allocations:

| script | unreserved allocation |
|---|---|
| a stream of 100 aggregates, 200 bars back | the fold of past steps: 1.28 GB of cells |
| ten lookbacks after a restart | the same fold, for all series of a scan at once |
| one correction for each key | the revisions of a step, and then of the fold that followed its refusal |
| 100 bar lengths | 200 aggregators on each worker, and their queued batches |

The feed's only accounting measured the logs of steps once a second, after they were allocated. It ignored a refusal by the pool, and a pinned log could keep 96 MiB beyond the budget.

Heap histograms of the last script, on release 0.6.0's code, gave the size of an aggregator with one series of 4,000 keys and its share of a mirror:

| aggregators | live heap | each, after 13 MB for the idle worker |
|---|---|---|
| 42 | 139 MB | 3.0 MB |
| 87 | 241 MB | 2.6 MB |
| 149 | 395 MB | 2.6 MB |
| 157 | 565 MB | 3.5 MB, as byte arrays grew with the backlog |
| 171 | 906 MB | 5.2 MB |

`FeedSizes` gives about 3.2 MB for that case, and queued batches are reserved by their sizes.

## Options

| option | verdict |
|---|---|
| A limit on the sum of a stream's cells in `BarSupply` | Not built. It stops only the first script: in the second, each stream is small |
| Each stream reserves the steps of its lookback | Not built. Streams share steps, so a failover of hundreds would reserve them hundreds of times |
| A fold waits for memory | Not built. The holders are streams and other folds, which can wait for this one |
| A refused step fails its series, as before | The streams continue in groups of their own, which needs more memory, and an innocent stream can fail |
| Reserve first, and let a refused stream use the supply that long lookbacks use | Chosen. Sharing through the partitions becomes an optimization that is dropped when it does not fit |

## Design

`FeedMemory` has one reservation in the pool. Within it:

- *Holders* are aggregators, mirrors, the working memory of a fold, revisions and queued batches.
- A *pin* lets one log keep its newest steps for 10 s. All readers of the log share it.
- The other steps are a cache.

A stream's state evicts the cache and then the pins. The account never waits, because a due step would wait with it. It may instead exceed its grant by an eighth of the live limit,
of which new work gets only half, and the cache always has a sixteenth.

A step whose revisions are refused is still published, with `minBar` equal to the step. Logs already knew which bars' revisions an entry has, so a stream without a lookback reads that step, and one with a lookback
finds it missing. That needs no new message, and a worker of release 0.6.0 reads it correctly.

Bar durations between the same two powers of 2 now share a group, so that 100 lengths read the feed twice and not 100 times. An aggregator always could have several schedules, because `delay` was never part of a group.

The scheduler used to subtract the steps from a worker's whole capacity. With the aggregators in that sum, a full feed would have refused every new run. Workers now report the feed separately, and each stream's real size.

## What failed on the way

- **The first version pinned one step.** Before the hosts have loaded, a stream asks for one step, and they fold up to the frontier. The wide stream then caused folds of 2 to 12 series at a time, and had not caught up after 45 s. The pin now reaches the manifest's frontier.
- **Pins starved the cache.** After a restart, the mirrors pinned the whole budget, the hosts were refused, and the logs kept 4 steps. Streams that took 8 s to load blocks had lost the steps after them, and began again. On saturated cores, 6 of 10 had not resumed after 70 s. A refusal now
  releases the pins, the cache has a minimum, and a stream without a pin fetches retained steps one by one.
- **Replaced aggregators piled up.** A host closed them only when the newest had caught up, which on saturated cores was never. They filled the account. A host now runs at most two.
- **Reporting pins made standbys oscillate.** A standby's own pin got it shed, and it was placed again 2 s later. Brief reservations are no longer reported.
- **The fallback was not bounded either.** The generated test killed both workers in its final batch run. A scan assumed one revision for 16 rows, but one row of a `latest` revises every bar: its estimate for 1,000 keys was 32 KB. Scans now reserve revisions as they find them.
- **Blocks in small parts were slower than the feed.** With another seed, a scan of 60 corrected aggregates exceeded the pool, and the task loaded a few windows at a time. The stream had not caught up after 3 minutes. A refused stream now replays the recording at the first shortage of a scan.

## Cost

A stream that is refused its steps loads blocks. With ten such streams on 4 shared cores that took about 8 s. Each feed batch takes the account's monitor twice.

## Not covered

A reply of steps is not reserved between the socket and the mirror's log. Its host bounds it. The sizes of keys and buffers in `FeedSizes` are constants, so very long keys exceed them. The parts of large cells and an aggregator's strings keep their own limits.
