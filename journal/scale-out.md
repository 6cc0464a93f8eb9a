# Scale-out: 3 billion records and 1,000 nodes

All runs used separate 8-vCPU virtual machines with TLS. Their network is tunnelled, with a round trip
of at least 2 ms, and the tunnel takes up to 1.3 cores of a busy machine. Each figure is one run.

## The first cold run over 3 billion rows failed

The import took 131 s. The daily flow then published nothing, and failed at its deadline with 126
revocations. The workers' virtual-thread carriers had spent their time on TLS, hashing and cache files.
Pings were late, so the owners of bar blocks looked dead, and every worker began to download whole
lookbacks itself. The fallback that made one paused worker harmless multiplied the load when all were
busy. After the change in [shared-bar-blocks](shared-bar-blocks.md), and with one worker a machine
instead of two, the run took 19.6 s cold and 5.1 to 5.6 s with segments cached.

## Commit rate on 1,000 nodes

Each commit here is a whole run: submission, grant, computation, 3 copies and commit.

| step | machines | result |
|---|---|---|
| first attempt | 16 | run p99 2.1 s at 500 runs/s. At 1,000 the rate fell to 1 run/s and did not recover |
| fewer connection attempts, and no optimizing compiler in dense workers (f77d1d0) | 16 | run p99 117 ms at 500. At 1,000 it collapsed for a minute, failed 35 runs, then held 1,200 |
| slow start, at most 32 cache lookups a placement (2ee1cb7) | 16 | no collapse, but only 800 to 1,280 |
| candidates chosen once a dispatch; gateways on their own machines | 28 | still behind at 1,000 |
| the same build, without the machine that had 57% CPU steal | 27 | 2,000 held, 2,600 at most |

The changes in one row were not measured separately.

- **A handshake storm.** 96 workers shared 8 cores, so a TLS handshake took longer than the 250 ms after
  which a store counts as unresponsive. The caller tried the next store, which needed another handshake,
  and after 8 s the transport restarted handshakes that were in progress. Now a call starts with 4
  candidates and gains one a second or at a definite failure, and a late ping does not end a handshake.
- **Cold workers.** A rise in latency made the scheduler use more workers. Each new one cost seconds of
  CPU before its first millisecond task, which raised latency again. At most 16 cold workers now take
  short tasks at once.
- **Placement cost.** At 1,200 runs/s no machine was busy. Five of six stack samples of the scheduler
  were in the cache affinity of each of 960 workers.
- **Our own regression.** The first slow start rescanned all workers for each refused run in each cycle.
- **A wrong guess.** A coordinator heap of 909 MB looked like a leak. After a collection it held 111 MB.
- **The last limit was not in the code.** The catalog's leader ran on a machine that lost 56 to 58% of its
  time to other tenants. We changed the topology once before we believed that column.

At 2,600 runs/s the coordinators' machines were 58 to 78% busy, and commit p99 was between 50 and 100 ms
at every rate from 1,000 up. One commit crosses the tunnel four times and waits for an fsync; at 500
runs/s, 99.6% took under 25 ms. Slow start also means that this load used only part of the 2,880 slots.

## Faults at 1,000 runs/s

Pausing 317 workers for 25 s left the rate above 97%, and cutting off 3 machines above 86%. Destroying
the scheduler's coordinator and a machine with 3 stores halved it for 4 s. Repair made 442,755 copies in
215 s: each store sends one blob at a time, after a 30 s delay.

The history checker found no violation, but two of its runs failed at their deadline a minute after the
stores were gone. The logs show each owner of a bar block being abandoned after 5 s without progress. Our
reading is that the segment had been compacted away, and that learning so took two 3 s connection
timeouts to the destroyed machine, so nobody reloaded the manifest. A read now stops once every store that
is up lacks the blob. We did not repeat the 1,000-node run after that change.

## The desk on separate machines

The first run on 32 cores was saturated: interactive p50 6.8 s and p99 161 s, and a sweep of 209 s. The
feed and 50 streams alone took about 11 cores. On 128 cores the same load gave 0.46 s and 4.8 s, with the
tail in the runs that download a value for each instrument. At 2 runs/s on 32 cores without sweeps, p50
fell from 2.0 to 0.45 s and p99 from 21 to 4.6 s after a set of changes that included tighter packing of
streams, lower priority for batch threads and the optimizing compiler in coordinators; the second run
also warmed up 30 s longer.

Skipping the keys that a narrow stream does not select took the median lag of 1,000 streams from 382 to
276 ms, and p99 from 599 to 542 ms. The machines were two thirds idle: all 1,000 windows close in the
same instant and queue through staging and commit together.

## Faults at 3,100 runs/s

With the cheaper commit path of 9b71f87, 1,000 nodes held 4,000 runs/s. So the faults were injected at
3,100 runs/s, before and after the fixes below.

| fault | seconds below 90% at 9b71f87 | at efc02b3 |
|---|---|---|
| pause 320 workers for 25 s | at most 1 | 2 |
| cut off a coordinator's, a store and a worker machine for 25 s | 2 | 3, and 5 when they return |
| destroy the scheduler's machine and one with 5 stores | 10 | 2 |
| the repair that follows | 1 | 26, in a period of 55 s |

- **A new scheduler took every worker for cold,** and slow start then chose 16 that really were. A poll
  now carries the worker's count of ended attempts (f400d1f).
- **The earlier fix for retired segments did not work,** and our reading was wrong: the failures began
  before any store was destroyed. A new worker asked all 30 stores in turn, twice, which took 10 to 15 s.
  The checker's load compacts twice a second, so the reloaded manifest was outdated too. Three clients
  never got a result. A reader now asks the blob's group as soon as one holder lacks it (a06eb6c). The
  second run had no violation and no failed run.
- **Repair competes with the peak.** It made 753,000 copies in 100 s, and the rate fell to 56% in its
  worst second. After a further store machine was destroyed, the stores' CPU rose by half and their pauses
  from 50 to 240 ms, and the workers' CPU by 80%; coordinators changed little. Our guess is that pauses
  above the 120 ms ping limit make workers stage extra copies. Only the copies are paced, not the check of
  all blobs, whose set of pending ids is probably what the collector copies.

## Pacing the repair

In 466a454 a round, about one a second, checks the newly committed blobs and 1,000 of the rest. That also
shrinks the bursts of copies. A limit on all checks would be simpler, but a store that commits faster than
the limit would never catch up. A store with over 300,000 blobs checks 1/300 of them a round.

We repeated the destruction at 3,100 runs/s, with that change on 9bc92af and the same topology.

| period | seconds below 90% | most in a row | worst second | worst 10 s |
|---|---|---|---|---|
| before the fault | 10 of 63 | 3 | 66% | 92% |
| from the fault until repair starts | 4 of 31 | 3 | 0% | 86% |
| the repair of 784,260 copies | 20 of 266 | 4 | 72% | 94% |
| after it | 4 of 48 | 1 | 89% | 98% |

The repair no longer stands out from the variation without it. None of 2,646,500 runs failed, and the
checker found no violation. The cost is that the repair ends 295 s after the fault instead of 100 s, also
on an idle cluster; until then some blobs have 2 copies. Sampled store pauses reached 147 ms on one
machine and 78 ms on the others.

This is one run, on other machines than the unpaced one, and we tried no other rate. It does not show
whether the checks or the bursts of copies did the harm. The set of pending ids is as large as before, so
it was not the sole cause. A rate that follows the store's load would shorten an idle cluster's repair.

## Cold runs over 3 billion rows, again

Faster failure detection brought back the first failure of this entry. Under a cold run's downloads,
pings take 400 ms and more. A machine needs 3.8 GB on average and receives about 280 MB/s, and the
busiest owns 5.3 GB, so the network allows about 19 s.

| change | cold run, s | GB received by a machine |
|---|---|---|
| f400d1f | failed at its deadline, after 78 false revocations | |
| a suspected owner goes last, but is still asked (bcee1bd) | 43 | |
| the scheduler keeps an idle worker's timeout, and scans retries first (fa101eb) | 44, with 1 revocation | about 8.5 |
| 2 s more for an owner's first reply | 56, 34, 42 | 6.5 to 10 |
| and more for a group with much to download (412bdcc) | 26 | 4.9 |
| and 80 MB of downloads at once instead of 256 (not kept) | 28 | 3.9 |

We blamed the handshakes twice, but the larger cause was the 800 ms timeout of owners that were
downloading. The last row removes the hedged duplicates, and leaves the network idle instead.

Warm runs took 15 to 18 s while the segment cache, an eighth of the free disk, was smaller than a
worker's share. With a third for a host's only worker (ab8d53c) they take 2 s.

## 1,000 streams

With all 1,000 subscribers on one gateway, lag p99 was 376 to 414 ms in three runs, while the machines
were three quarters idle. The gateway's machine had about 6,000 TCP timeouts since its start, so we infer
that the burst of each second overflowed the tunnel and paid TCP's minimum of 200 ms. A 20 ms pause goal
changed little (376 and 414 ms, on different machines). With a client for each stream, spread over 5
gateways, no machine had more than 1 timeout in a minute. That build also did less work for each stream.

That run printed a median of 23 to 29 ms, which is below the sum of its round trips. The coordinators'
clocks were up to 77 ms ahead of the client's, as the HTTP `Date` header showed. The published figures add
those 77 ms. The offsets of the earlier runs are unknown.

## Saturated throughput

`DeskThroughputBenchmark` keeps one run in progress for each vCPU. From 32 to 256 vCPUs the rate for each
vCPU fell by 6%, and the machines were 82 to 90% busy. On the larger clusters the third interval was 1 to
15% slower than the first, for a cause that we did not look for.

## The roofline of a cold run

A run over 3 billion rows without cached segments took 25.0 s at 164832b and 25.5 s at ff8f908, against 1.3 s
with them. To find the bound, all 16 machines downloaded zeros from each other over plain TCP: each received
214 to 353 MB/s, 281 on average. During the run each receives 240 to 330 MB/s until it has its share, and is
55 to 85% busy. In a worker's profile, stage 1 is 4%, hashing 6%, reading frames 17% and writing the cache files
32%. So the network bounds the run, and the distance from the roofline is in bytes, not in their rate.

| bytes, at ff8f908 | GB a machine | seconds at 281 MB/s |
|---|---|---|
| an equal share of the 61 GB, less the sixteenth that its own store sends | 3.6 | 13 |
| received on average: 8 GB are cached twice, and the rest is presumably hedged reads | 4.8 | 17 |
| received by the busiest: rendezvous hashing gave the workers 2.7 to 6.1 GB | 6.5 | 23 |

We tried none of the three remedies. Owners with bounded loads would save up to 6 s. A reader chooses among a
blob's copies at random, and preferring the one on its own machine would save an eighth of the bytes on 16
machines. Fewer duplicates would save up to 4 s, but the one attempt above left the network idle instead.

## Healthy leases

`CommitRateBenchmark` now counts expired and revoked leases. On 1,000 nodes it lost none without a fault, up
to 5,000 runs/s. That load keeps fewer than 200 of the 2,880 slots busy at 3,100 runs/s, so we also read the
counters after the loads that saturate their workers (ff8f908, 8 GB heaps).

| load | leases | revoked |
|---|---|---|
| the desk's mix on 32; 64; 256 vCPUs | 6,909; 13,229; 63,879 | 0; 17; 33 |
| four runs over 3 billion rows, on two clusters | 521; 529 | 9; 17 |
| 1,000 streams, and then 60 batch runs that verify them | 3,955 | 15, all in the batch runs |

The log lines that we read name 320 to 590 ms without a report or, rarely, slow progress. Each task then
recovered. Only for the last row did we compare the workers' logs: five had young collections of 270 to 406 ms
within two seconds, three of them above the least report timeout of 320 ms. That timeout lets a standby
replace a paused stream in 0.4 s. A longer one for range tasks alone was not tried.

## Commit latency and CPU steal

At ff8f908, 15 minutes of 1,020 runs/s had only 95.11% of their commits within 25 ms, although the 20 s before
them had 99.94%, and 90 s at 164832b had 99.91%. That could be a slowdown as the state grows. It could also be
our own doing: to save time, imports and the saturated desk ran meanwhile on up to 36 other machines, which may
share hosts with the coordinators. Two samples showed up to 18% CPU steal there.

We repeated the run on other machines with the same build, and recorded each minute. In its first 6 minutes the
other 1,000-node cluster was still under load.

| minutes | mean steal of the 5 coordinators | commits within 25 ms |
|---|---|---|
| 1 to 6 | 1.8 to 4.2% | 99.54 to 99.97% |
| 7, 8 | 5.0%, 7.2% | 98.46%, 97.86% |
| 9 to 15 | 2.4 to 3.2% | 99.84 to 99.98% |

The whole run had 99.67%. Latency follows steal (a correlation of 0.93, mostly from those two minutes) and not
time, so 900,000 commits of growth do not explain the miss. That steal caused it remains an inference, because
the first run has no record by the minute.

## Two mistakes of the harness

- **An import through another machine's gateway takes up to three times as long.** Half of the generators
  uploaded their Arrow files through the tunnel, because the script numbered them in another order than the
  topology. The slowest had not finished after 220 s. With each on its own machine's gateway, the import took 86 s.
- **The script then sealed the dataset without its last day.** The gateway refused that day, as it must, and the
  reference check failed on a window whose lookback includes it. A fresh cluster with all days passed.

## The whole desk on 256 vCPUs

All trials used 32 machines of 8 vCPUs with TLS, 3.0 billion minute bars and 1,000 streams. Workers' caches were on a disk
of 8 GB, so each held 2.6 GB. Each row is one run, and other changes landed between the rows.

| trial | build | workers a machine | seconds | interactive p50, p99 | lag p50, p99 | outcome |
|---|---|---|---|---|---|---|
| 1 | 59c6d106 and the benchmark | 1 | 120 | 1.8, 9.7 | 0.30, 8.3 | Void: one client's link carried 270 MB/s of downloads, and the windows waited behind them |
| 2 | 4f09042f and the benchmark | 30 | 60 | none read | | The catalog's leader collapsed |
| 3 | the same | 1 | 240 | 1.5, 14 | 0.38, missing | 11 workers ran out of heap, mostly for live steps. 3 minute runs failed |
| 4 | 126af255 | 1 | 120 | 2.7, 18 | 0.80, 3.8 | No worker died. The whole-history run failed at its deadline after one fault |
| 5 | the same | 30 | 60 | none read | | Machines were saturated and had as little as 2.5 GB free; coordinators lost their quorum |
| 6 | with a connection for long runs' blocks | 1 | 80, no faults | 1.2, 11 | 0.35, 1.9 | The whole history took 90 s |
| 7 | and a 128 KiB window on all of a worker's bulk replies (not kept) | 1 | 80, no faults | 1.8, 14 | 0.22, 0.73 | 92 s, but a stream's first window took 21 s instead of 4.6, and large runs 41 s instead of 15 |
| 8 | 3a442b63 | 1 | 900 | 0.62, 5.8 | 0.097, 1.7 | No failure. docs/performance.md has the figures |

- **The catalog's collapse.** A new worker's first task asks for many blocks at once, and each request listed all 960 workers with
  all their metrics. 1,387 such requests waited in the leader, beside those for a manifest that it decoded under the group's lock.
  They timed out and were repeated. A worker now shares one listing that has only the uptime, and the leader keeps large manifest
  pages. That was not enough for trial 5, in which manifest reads still timed out, so its gain by itself is not established.
- **1,000 nodes do not fit these machines.** A small worker under this load grows to about 1 GB and compiles the same code as its 29
  neighbours, and a large flow needs 1,000 MiB where a 600 MiB heap offers 290. The coordinators shared those machines, which was a
  mistake; dedicated ones were not tried. The remedy would be to give work to only a few workers of such a host. It was not built.
- **The links limit the rest.** Each machine sent 40 to 115 MB/s on average in trial 8, and up to 280 while the whole-history run
  began. The separate connection has no clean comparison, because trial 4 had faults and trial 6 none. Trial 7 suggests the next step:
  give that small window to the segment reads of long runs alone. They carry no priority today.
- **Unverified samples.** In trial 8 the batch runs over the recorded feed failed with `DISK_FULL`, because the segments in use exceeded
  the disk cache and 4 GiB of memory. The same five checks passed in trial 3, with a shorter feed. The two checks of a large run
  exceeded their 4 minutes. The cluster counted no hash mismatch.

**Saturation.** With all of a time range's columns on one owner, 32 machines gave about 85 runs a second and 16 gave 102: six owners sent 200 to
450 MB/s. Those runs had a second flaw, as had the 41 runs a second of four workers a machine: one user submitted everything, so the
scheduler took it for a sweep. With a range's columns spread over several owners and a user for each run in progress, 4b2c1251 gave 33.8
runs a second on 4 machines and 238 on 32. The two changes were not measured separately. In the smaller cluster, stores and coordinators
ran on further machines, which favours it.

**Commit rate.** On 1,003 new nodes, a ramp to 3,100 runs a second gave 99,806 commits a minute at 4f09042f, and a second ramp on the same
nodes 182,914. At 4f7533a2 the first ramp gave 124,285, and ended at 2,261 runs a second; there was no second one. At 4b2c1251 a longer
ramp of 130 s had not ended after 200 s, and its output was lost. Whether the final build reaches 180,000 once warm is therefore open.
