# One scheduler for eight shards

## Problem
Leases live in 8 gate shards whose leaders sit on different coordinators, but slots, memory and fair
shares belong to the whole cluster. Four things had to hold together: cluster-wide fairness, no
overcommitted worker, about three log entries for a tiny run, and 1,000 workers that cost almost
nothing while idle.

## Options
Only the last was built. The others were rejected on these counts, not on measurements.

| design | idle worker | entries for a tiny run | fairness | overcommit |
|---|---|---|---|---|
| each shard owns 1/8 of the slots | 8 polls | 3 | per shard; one run gets 1/8 of the cluster | none |
| each shard schedules on all workers, which refuse when full | 8 polls; each freed slot is told to 8 leaders | 3, and 2 more for each refusal | per shard: a sweep over 8 shards gets 8 shares | races |
| workers queue offers and pull the lease | 8 polls | 3, and a further round trip | per worker; no one can size tasks by the free slots | none |
| slots in the catalog's log | 1 poll | 5 | exact | none |
| one soft-state scheduler | 1 poll | 3 | exact | none |

The cost is a single point of delay: while `gate-0` has no leader, nothing new is granted. Running
tasks and streams are unaffected, because commits and renewals go straight to their shards.

## Decisions inside it
- **Assignments come from the shard's event journal, not from the grant's reply.** A grant whose reply
  is lost is delivered anyway, and failover uses the same path. The first sketch would have sent a
  restarted worker its predecessor's token, and so two contents under one blob id. A lease therefore
  records the worker's incarnation.
- **Tasks are cut at the grant.** A run's pending windows are derived: its range, less what is
  published or in a task. Sharing between 20 identical runs, and handing over after a cancellation,
  then need no state of their own.
- **The reserved slot is one more than `--slots`.** Holding a slot back would cost a third of a small
  cluster all the time. An extra one costs only during a retry.
- **Rejected renewals count as stale writes**, separately from commits and blobs. A woken zombie
  usually renews first and stops, so the other two counts alone miss most zombies.

## Hot standbys
Early revocation was meant to give a stream gap under 1 s. It did not: a new owner has to rebuild the
lookback from the feed first. A standby that computes the stream without a lease (e77c2b7) removes
that, and doubles the CPU time of live streams where there is room.

| gap at 150,000 events/s | killed owner | paused owner |
|---|---|---|
| cold successor, measured just after a burst | 14 to 24 s over both faults | |
| hot standby, one trial on a saturated machine | 0.50 s | 1.59 s |

The conditions differ, so the ratio is only indicative. The floor is the detection time: 0.1 s and
1.5 s.

Under overload (load average 237 on 24 cores) early revocation then failed a stream: its slow owner
lost it to a worker that could not catch up within the deadline. A silent owner is now revoked early
only for a standby that has caught up.

## Corrections from the desk benchmark
Each has a unit test; their separate gains were not measured.

| symptom | cause | change |
|---|---|---|
| during a sweep, others' runs would get 1 or 2 tasks | slots were divided by all runs | divide by owners first, and keep a quarter free under contention |
| interactive p99 161 s beside p50 6.8 s, on saturated hosts | probably the sweep owner's own runs, queued behind the sweep | bursts: a third level of the fair queue |
| all 8 workers fold the whole feed, 0.5 to 0.7 core each | sharing an input was valued at 20 ms a window | 60 ms |

## Indexes instead of scans
Each placement scanned all workers, and each cycle all workers twice and all running runs. A run causes
about four cycles. Since 84d0dc8, workers are sorted by load with running sums of their slots, and runs by
owner, burst and remaining work. The two indexes were not measured separately. One pass over the workers
instead of two was the smaller option, but would have left the cost linear.

`SchedulerBenchmark`, CPU microseconds a run in the last round of three alternating JVMs on shared cores:

| workers | runs in progress | scans | indexes |
|---|---|---|---|
| 10 | 20 | 24, 29, 28 | 20, 16, 14 |
| 1,000 | 300 | 517, 578, 438 | 25, 26, 27 |
| 1,000 | 6,000, half of them waiting | 5,799, 4,874, 1,306 | 52, 34, 46 |

The benchmark dispatches after every message. A busy scheduler batches them, so the scans cost latency
before they cost throughput. At 4,000 runs a second, placement takes a tenth of its thread.

## Faults found by reading
Each of the first five has a test that fails on the old code.

| fault | cause | change |
|---|---|---|
| a run that needs most of a worker's memory never starts under load | each freed slot went to a smaller task | hold one worker for it |
| a sweep waits for all of its owner's long run | the limit of a third counted the owner's other slots | count only groups' slots |
| a task that fits evicts standbys for a minute | the watch delivers a grant before the dispatch's reply, so its memory counted twice | the attempt replaces its reservation |
| after a failover, a group occupies 16 slots | a snapshot replaced all state | keep what the snapshot confirms, and infer the rest |
| tasks grow after a failover | adopted tasks looked short | they correct no estimate |
| a stream stays without a standby | a failed standby stayed listed | restart it after a minute |

## Limits
Failure detection visits every attempt 40 times a second, and placing a stream or a standby visits every
worker. A dispatch still tries each waiting run that slow start or a lack of memory refuses, and in the
second case each worker with a free slot.
