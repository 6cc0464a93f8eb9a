# The cost and the stalls of the live path

## Problem

The desk's 500 streams and its feed took over 4 vCPUs alone. Beside research, lag p99 was 2 to 8 s and the slowest feed
acknowledgement 3 to 16 s. The targets were 2 vCPUs, 0.25 s and 1 s.

All figures are from **one trial each** of `DeskBenchmark` on 16 reserved vCPUs, with 4 workers, 4 stores and 2 gateways. Builds
on the other 16 shared the disk and the memory. CPU time is the nodes' over 10 to 20 s, starting 30 to 35 s after the
first stream, so it still includes 0.55 to 0.75 cores of JIT compilation. The trials had 3 to 8 recorded minutes.

`perf` gave this division, in ms of CPU time a second:

| work | ms |
|---|---|
| hosts, both copies: revisions 480, new bars 150, applying rows 125, key tails 57 | 1,030 |
| JIT compilers | 550 |
| coordinators, mostly messages and log writes | 550 |
| gateways: feed batches 224, compaction 96, subscriptions 42 | 620 |
| streams and their messages | 425 |
| stores | 340 |

**Wrong guess:** that each window's own blob was a large part. Its receipts, index entries and verdicts were a few tens of ms.

## Steps

| step | cores | lag p50; p99, ms | other gain |
|---|---|---|---|
| before: two trials, seconds 30 to 45; the first at 45 to 65 | 4.48, 4.74; 4.07 | 73, 81; 127, 129 | |
| paced batches (ec0484ee) and deferred compaction (b875d904), measured together | 3.66 | 92; 145 | 100 batches a second became 20. Compaction's thread fell from 0.09 to 0.05 cores |
| one search of the archive, and rarer key tails (8460efd1) | 3.43 | 96; 141 | the folding threads fell from 0.98 to 0.70 cores |
| shared blobs (5b251653), seconds 35 to 45 | 3.45 | 88; 154, with faults | a step's 500 blobs are about 50 |
| d37e26b6: early batches and live connections, with other changes to the disks, caches and coordinators | 3.02 | 80; 135, with faults | the slowest acknowledgement, in the burst, fell from 1.36 to 0.37 s |

The target of 2 vCPUs is missed. Shared blobs gained nothing measurable: the coordinators fell from 0.73 to 0.62 cores, which is
within the noise. They are kept because stores and the gate's ledger now hold a tenth of the entries for recent windows.

## Paced batches

A batch costs about 15 round trips and six syncs, and streams read the feed only at their as-of times. So a busy producer commits
just before each multiple of 100 ms. It learns its clock's offset and the latency from the known times of its last 16 batches.

| option | outcome |
|---|---|
| Delay the answer in the gateway | Not built. It would also slow a caller that waits for each answer |
| Always 100 ms | Not built. A stream with `delay 50ms` would lose its last events. The catalog sees the hosts' polls, so it tells producers when an as-of time lies between the multiples |
| That advice in the answer to an append | Two tests failed, because a repeat must get exactly the first answer. It is now part of the schema's answer |

The price is 15 ms of median lag, because the last batch before an as-of time is five times larger, and known times that are later by
about 40 ms on average (computed, not measured). At first a feed without streams was paced too, and the delay check then refused its first stream with shorter bars. Now only
streams with aligned times turn pacing on, and the check exempts a stream whose start will turn it off.
Kafka sources and the Python producer are not paced.

## Compaction

Each pass merged the last two seconds, and a later pass merged those results. A fast feed's batches now wait until they fill a segment.
`CompactionPolicyTest` shows one rewrite for each row, and thus two writes. The stores' written bytes were not measured for this step.

## Shared blobs

| whose lease the blob is staged under | outcome |
|---|---|
| a new lease for each worker and shard | Not built. It needs its own grant, renewal and expiry |
| **the first stream's** | If that lease has ended, the blob may be dead already, so no slice is published. Each stream then publishes alone, which costs a round trip |

Only the command that commits the blob can publish a slice, so a delayed duplicate cannot publish one that was rejected. The ledger lists
the referenced offsets instead of counting them. That list also recognizes a repeat after the slice's lease has ended.

## Several batches in flight

A row took about 1.1 µs in sequence: 0.35 in the producer, 0.7 in the gateway and the rest on the stores. The burst allows 0.74.
A producer with a backlog now makes one early attempt for up to three further batches, whose commits wait for their predecessors. If such an attempt
fails, the batch is sent again in its turn, so the exactly-once protocol is unchanged. Fixed-width columns instead of CBOR integers would save
about 0.4 µs. They were not built, because they need another public format and would not use more cores.

With the live load alone, windows did not gain. Their median lag in the ten seconds with most of the burst and a pause rose from 0.25 to 0.41 s, and the recovery went from 0 to 8.3 s, because
the worst window after the burst took 253 instead of 204 ms. The hosts' folds, which take over 3 cores then, are probably the next limit.

## The first window

A longer lookback of one series folded all series of its scan again, and both hosts often folded the same range. Now only missing series are folded, by one host.

**Wrong guess:** that workers agree if each takes the first host that is current. The hosts become current a second apart, so both folded
everything, and the last fold ended 22 s after the first stream. With a choice by hash (1d560115) it ended after 12 s, with 5 instead of 8
recorded minutes. The median first window stayed at 7 s when 500 streams start in 12 s on new processes: the 16 cores are full then, a quarter of
them with compilation.

## Beside research

Live requests shared connections with research, whose small reads stream from disk in the connection's writer. Large feed batches also waited for the
servers' request memory, and polls ran on virtual threads, which are not preempted. They now have their own connection, memory and platform
threads (c74354a0). That was found by reading, and not measured alone.

Half of the desk with faults, seed 2. The second trial also has the changes to the scheduler, the disks and the caches, and had 4% of CPU steal:

| | before | d37e26b6 |
|---|---|---|
| lag p99 outside the burst | 2.44 s | 0.49 s |
| slowest feed acknowledgement | 3.15 s | 0.34 s |
| first window, p50 | 9.1 s | 5.4 s |
| recovery after the burst | 14.2 s | 12.3 s |

The late windows now follow moves of streams. Twice a running worker sent no report for about 370 ms, probably in a garbage collection, and lost all its
streams. The second time came 6 s after the burst, while one worker was paused and another had just restarted. Lag then reached 3.6 s, which is the
slow recovery.

## Rejected

The second host of a partition could skip its folds until the first fails, which would save about 0.3 cores. Each failure or pause would then delay
all streams by a detection and a cold fold.

## Failovers and bursts

These trials are `DeskBenchmark --classes live --recorded-minutes 6 --warm-up 60 --seconds 50` with all faults, on 16 vCPUs of a busy machine. Each figure is from one trial.

**A killed worker.** Its streams' standbys got their leases within 0.2 s, and then waited for the next step before they evaluated their lookbacks. So the whole rebuild of 184 streams
delayed that window, to 0.53 s. A moved stream now evaluates its last published window at once. In the next trial, whose killed worker had about 100 streams, no window before the burst took over 0.21 s.

**A paused worker.** A second after its streams had moved, a healthy worker sent no report for 530 ms and lost its own. I attribute that to 200 threads that
rebuilt at once. They now take turns, and the next trial had no such revocation after the pause.

**The hosts in a burst.** One thread folded one partition of the desk's 11 series, from prepared batches. The variants ran at the same time.

| variant | ms of CPU time a second: steady | in the burst |
|---|---|---|
| five advances a step, with parts of 96 rows | 139 | 813 |
| parts of 48 rows | 140 | 851 |
| parts of 32 rows | 157 | 869 |
| one advance a step | 112 | 636 |

So a host with a queued advance now folds nothing ahead. Revisions are 60% of these folds, and half of all their time is the loading of a key's rows, mostly cache misses.

**The feed.** Batches commit one at a time, so 65,536 rows a batch carry the burst only while a commit and the poll for it take under 48 ms. A batch now has a quarter of the backlog. The slowest
acknowledgement was 0.59 s in two trials, against 2.7 s in an earlier one that also ran a profiler and had no faults.

## What is left

The whole desk on an idle machine, at bd8bfa31, had a lag of 0.36 s at p99 and recovered from the burst in 6.6 s. The targets are 0.25 and 5 s. With one store, half of the batch load and only the
workers' faults, one trial had 0.14 and 0.3 s. I suspect the three sequential syncs of a window, and the three JVMs that restart just after the burst.

The live load alone does not fit in 2 vCPUs. At da1a56b8, 70 s after the first stream on 16 reserved vCPUs, it took 3.3, and its profile was flat:

| work | vCPUs |
|---|---|
| hosts, both copies | 0.46 |
| streams, of which a third is the kernel's wake-ups of their 500 threads | 0.38 |
| the workers' messages, virtual threads and collectors | 0.48 |
| coordinators, of which 40% is reading and answering messages | 0.67 |
| gateways: feed batches, subscriptions and compaction | 0.53 |
| stores | 0.45 |
| compilers in all roles | 0.30 |

| option | outcome |
|---|---|
| Confirm a leader's term with one peer instead of both | Not built. I estimate 0.05 vCPUs from the profile, and every read would lose the faster of two answers |
| Evaluate a worker's streams on a few threads | Not built. It would save up to 0.12 |
| A packed format for feeds | Not built. Decoding is 0.03 |
| Fewer Raft commits a step | Not built. The logs' writes and their application are 0.18 in all |

Together these would leave about 2.9. Two vCPUs would need fewer processes or fewer messages in every role.

## Streams alone in release 0.4.0

One trial of `--classes live --recorded-minutes 6 --warm-up 30 --seconds 45 --faults workers` on 32 idle vCPUs had a lag of 57 ms at p50 and 119 at p99 before the burst, and 74 and 458 from the burst on. It recovered at once. The first window took 1.9 s at p50, and all nodes 6.6 vCPUs and 29 GB.

Each figure below is from one run of that release.

| Benchmark | Measure | Target | Result |
|---|---|---|---|
| `LiveBenchmark --phases steady --warm-up 20 --seconds 40 --replays 3` | One stream's lag p99 | 50 ms | 43 ms |
| | Three replays, times real time | 50 | **37**, 51, **45** |
| `LiveBenchmark --watchlist 300 --narrow-streams 20 --phases steady,join`, after 6.5 hours at 2,000 events/s | A new stream's first window | 2 s | 0.65 to 1.9 s |
| `SessionStreamBenchmark --recorded-minutes 4200 --feed-rate 2000`: ten sessions at a 75th of the desk's rate | First window, cold; shared; failover | 60; 5; 2 s | 4.8; 2.1; 0.2 s |
| `LiveSessionBenchmark --feed-rate 15000 --partitions 4 --segment-seconds 30` | A host's records; its heap, over 6.5 hours | no growth | 120 MB; 103 to 126 MB |
