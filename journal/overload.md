# Overload: idle cores, the queue and light users

This continues [one budget for a host's cores](host-budget.md). The machine had other work throughout, with a load average of 30 to 260 on 32 vCPUs.

## Long runs beside idle cores

In the [whole desk](where-the-time-goes.md), a third of the machine was idle while a risk run spent half of its time throttled. `CorePool` removed half a thread whenever one had waited in the run queue, and added that much only once all had
not. By that rule, a chance of 30% of such a wait leaves 2.3 threads, and bursts of streams, collections and compilers give that chance beside idle cores. It then subtracted the short threads again.

The pool [then](host-core-count.md) read the idle time of its processors, and aimed at 10%. That needs no shared state either. Always running the worker's share at a low priority was not tried: each node is its own scheduling group, so a priority does not protect other nodes.

A run had once published nothing for 4 minutes on a saturated host. Two causes were possible by reading: one thread at a low priority, and a turn of 20 ms only every 4 s. Long runs now get as many threads as give them an eighth of the
worker's share, and a turn within 1 s. **That failure was not reproduced, before or after.**

Two pairs of trials on 16 cores were inconclusive. They ran `--classes interactive,sweep,risk,live --streams 100 --feed-rate 30000 --faults none` for 30 s, and their steal differed.

| seed | pool | steal | interactive p50; slowest, s | sweep | slowest risk run |
|---|---|---|---|---|---|
| 1 | old | 5% | 0.20; 1.16 | 8.2 | 6.7 |
| 1 | new | 0% | 0.16; 1.00 | 5.6 | 4.5 |
| 2 | old | 0% | 0.25; 1.19 | 9.4 | 16.6 |
| 2 | new | 19% | 0.46; 1.74 | 23.5 | 9.7 |

On a quiet machine, the whole desk's sweep took 7.9 to 12 s at f480e50e and 4.5 to 7.3 s at c4f3b6e1, and the slowest large run 20 to 60 s and then 10 to 16. Other changes lie between those commits.

## Many workers on few cores

`DeskThroughputBenchmark --summaries --instruments 1000 --concurrency 8 --warm-up 35 --seconds 35` ran at c4f3b6e1 with heaps of 1,200 MiB. The two clusters of a seed ran at once on 4 cores each, which they exchanged between seeds.

| workers | runs a second, seeds 1 to 3 |
|---|---|
| 2 | 13.5, 14.1, 13.2 |
| 12 | 13.7, 13.7, 13.0 |

That is 97 to 101%, against a target of 80%. The trial of 120 workers on 32 cores was not run; [1,000 nodes](thousand-nodes.md) had the same density.

## Five times the capacity

`DeskOverloadBenchmark --instruments 1000 --minute-sessions 50 --feed-rate 10000 --recorded-minutes 1 --factors 0.3,5,5,5,5 --kill-step 2` shared 4 cores with its 2 workers and all other nodes. 280 users submit the load, 20 light ones a small
run a second, and 40 streams run. Each column is one trial, and gives ranges over its steps of 15 s.

| measure | target | c4f3b6e1 | bd8bfa31, with `ServiceClock` |
|---|---|---|---|
| capacity of the closed loop in the first minute, runs/s | | 4.9 | 4.4 |
| light users before the peak: p50; slowest, s | | 0.07; 0.15 | 0.09; 0.18 |
| light users during the peak: p50; slowest | twice that | **30 to 68; 81** | **0.5 to 1.2; 3.9** |
| light users while the queue drains: p50; slowest | | 0.4 to 64; 77 | 0.3 to 5.2; 11.6 |
| runs a second during the peak; the most afterwards | 90% | **3.1 to 7.5; 12.7** | **3.5 to 8.6; 11.3** |
| lag: p50; p99, s | on time | at most 0.20; 0.68 | at most 0.16; 1.26 |
| light users' p50 in the first step after the queue's end | normal within 30 s | 0.07 | 0.18, then 0.09 |
| failed runs and streams | 0 | 0 | 0 |

**A wrong guess:** ordering users by their recent use does not protect light ones. With a half-life of 10 s, whoever has waited longest has used least, so 300 users took turns, and a round took a minute. `ServiceClock` orders them by the virtual
time of fair queueing, and a user may be up to 1 CPU-second behind it. A longer half-life was rejected by arithmetic: it ranks a light user's past runs against heavy users who have not yet been served.

Both targets are still missed. A light run shares the cores with the gateway's planning, the load generator and up to twice the slots in short tasks. The rate is lowest after the killed worker returns cold. The peak's
planning of 22 to 26 runs a second also takes cores that the later steps have for tasks; its share was not measured. The step with 11.6 s had a rate of 1.6, and its cause was not traced.

## The queue's limit

`max_queue_seconds` refuses a submission after its planning, because only the plan tells a repeat from a new run. So a refusal saves the workers' time and not the gateway's. Counting a user's whole backlog would let one sweep block its owner's next run, so the largest burst is
left out. The trials above never reached the default of 600 s; `AdmissionIT` does with 1 s. The estimated start has not been compared with real starts.

## Reservations

A change of the catalog's leader forgets the reservations of run quotas. Logging them would bring back the [disk write](submission-path.md) that they replaced. The release now tells whether the reservation still existed. If not, the
gateway reserves again, which makes every concurrent request read the usage again, and cancels its runs if they exceed a quota. A gateway that dies in between still leaves them running.

## A restarted worker halves the goodput

At e4b4c159 the same benchmark ran twice at once on a quiet machine, on 4 cores each. Cells have the seeds 1 and 2.

| steps | runs a second | light users' p50, s | their slowest, s |
|---|---|---|---|
| the peak begins | 7.3; 6.2 | 0.79; 0.82 | 1.6; 1.9 |
| one of the two workers is down | 8.4; 7.5 | 0.40; 0.39 | 1.0; 1.5 |
| the 45 s after its restart | 2.9 to 4.7; 1.6 to 5.3 | up to 2.0; 4.2 | 24; 14 |
| the queue drains | up to 9.4; 8.5 | 0.4 to 0.8; 0.5 to 0.7 | 8.3; 2.2 |
| the queue is empty | | 0.07; 0.07 | 0.18; 0.16 |

The streams' lag p99 stayed under 0.8 s. **The cluster is faster with a dead worker than with a new one,** whose vector kernels are emulated until they are compiled, and whose compilers compete with them. In a trial on a busy machine, tasks and their blocks had under 30% of the
cores, and the coordinators a sixth.

Since 76020f18, a new worker gets no task during a backlog while warm peers cover its host, and `ShortRunBudget` gives only the lightest users the priority of short runs. **Both have only unit tests, and neither gain was measured.** To compare,
make `ShortRunBudget.hasBacklog` false.

| option for light users | outcome |
|---|---|
| Demote the runs that have waited in the queue | Rejected on paper: the fair queue takes a user's first run early, so many heavy runs never wait |
| Move demoted runs to the medium slots | Failed `FairnessTest`: they found free slots there, and overtook the earlier runs |
| Demote only their rank for cores and memory | Chosen |

## The desk without 40% of its CPU time

At e4b4c159, a real-time process on each of 32 vCPUs computed for 4 ms and slept for 2 to 10 ms, beside the whole desk with its faults, the seed 521 and `--drain 100`. None of 414 submissions and 500 streams failed, which meets the target. The sweep took 80 s and the slowest large run 87 s.
But short work waited too: the interactive p50 was 0.66 s and the p99 7.5 s, the lag's p99 1.4 s, and a stream's first window took 38 s. The slowest 5% waited 2.1 s for cores, 1.7 s for a slot and 0.9 s in pauses. It is one trial, without checks of values.

## The fault campaign on 4 cores

It **still fails**, always with `CLIENTS_FINISH`, and in no trial with a wrong or lost value.

| build | seconds of faults | seeds 9201 to 9204 that failed | longest recovery, s |
|---|---|---|---|
| 626814f7 | 200 | 3 of 4 | 61.7, with an outage that the check excuses |
| e4b4c159 | 240 | all 3 whose reports were kept | 55.4 in the 2 that were read |

The run that never ends has a lookback of 40,000 bars. Alone it takes 2 s, mostly in the emulated Vector API, because the campaign's JVMs have no optimizing compiler. Stack samples of its attempts showed 10 to 20 s of waiting for bar blocks,
and then 1 to 20% of a core. A worker gets about half a core for some 7 runnable threads, and a fault strikes it about every 20 s.

| change | outcome |
|---|---|
| A range task keeps its lease through a silence as long as its work, since it has a hedge | Kept. It did not make the campaign pass |
| From its third attempt, a task computes in buckets, whose blocks outlive it | Removed; e4b4c159 has it. Such attempts spent their time waiting for bar blocks |
| The deadline includes up to 10 s without a leader before the lease expired | Kept. That gap explains a recovery of 61 s by reading; the earlier violation itself was not reproduced |

## Callers that have gone

A client now cancels an abandoned bulk call, and its server drops the reply unread. A queued scan or column is dropped 3 s after its last reader, which covers an owner's polls. `OwnerChangeBudget` counts episodes and not requests, because one pause fails
all requests at once, and a budget for each would make most of them wait. All three have unit tests, and no measured gain.

## Light users in a backlog

The benchmark of [five times the capacity](#five-times-the-capacity) then ran with the handling of backlogs, with two or three clusters at once on 4 cores each of a busy machine. Cells are ranges over steps of 15 s.

| build, seed | closed loop | runs a second: peak; the most afterwards | light p50 in the peak | slowest light run: peak; while the queue drains | lag p99 |
|---|---|---|---|---|---|
| da1a56b8, 1 | 3.4 | 2.7 to 5.3; 8.8 | 0.45 to 0.99 | **50; 44** | 0.36 |
| da1a56b8, 2 | 1.9 | 3.5 to 5.5; 5.8 | 0.27 to 0.79 | 2.3; 0.64 | 0.31 |
| 3f3aebbb, 2 | 2.2 | 3.8 to 5.2; 7.1 | 0.41 to 0.84 | 2.3; 0.78 | 0.29 |

Before the peak, a light run took 0.15 s and at most 0.29. In the first trial it already took up to 13 s there, on cold JVMs. Two further trials of 3f3aebbb, with the seeds 1 and 3, were stopped at a time limit before they printed a result.
The last trial had **no election** in 210 s, although its coordinators shared the saturated cores.

The restarted worker no longer raises the light users' median to 2 to 4 s. But in one trial, seven steps in a row had a light run of 12 to 50 s. A preferred run got a reserved slot only if it was first in the fair queue. With 280 heavy users, the virtual
time hardly moves, so a light user who has had three runs is behind all who have had none. `FairnessTest` reproduces that, and preferred runs now go first. **The benchmark has not confirmed that fix,** since the seed with those waits was one of the stopped trials.

Both targets are still missed. In the peak, the coordinators take 0.9 to 1.1 of the 4 cores and the gateway 0.55 to 0.75, and the workers get 1.0 to 1.9. With the feed and streams and few runs, those two already take 1.0. Their profiles are
flat: half of a coordinator's time is in reading and answering requests. A light run's mean path of 299 ms had 121 of waiting for a core, and 47 of evaluation. The runs that arrive before the backlog is noticed keep their priority, which the first step shows.
The closed loop runs on cold JVMs, so it understates the capacity: the peak completes more runs than it.

## 120 workers on 32 cores

`DeskThroughputBenchmark --summaries --concurrency 64 --warm-up 30 --seconds 20` ran at 7f2b0368 on an otherwise idle virtual machine, alternately with 4 workers and 120. No run failed.

| seed | runs a second: 4; 120 workers | steal over each trial |
|---|---|---|
| 1 | 6.3; 14.5 | 36%; 26% |
| 2 | 21.6; 21.0 | 4%; 0.2% |
| 3 | 21.9; 14.3 | 0.3%; 5% |

The only trial of 120 workers without steal reached 96 to 97% of the rate of 4. Whether steal explains the 65% of the third pair was not tested. The spares added about 18 GB.

## The campaign with scalar kernels

In 374 thread dumps of the seed 9203, about 85% of the running tasks were in the emulated Vector API, in four loops. Since f64112a2, a worker without the optimizing compiler runs scalar translations of them. Each seed then ran once for 240 s,
without a bucket. Other work shared the 4 cores at a load average of 90 to 220, so that the campaign got about 2 to 3 of them.

| seed | da1a56b8 | 440328bc |
|---|---|---|
| 9201 | passed, with 2 runs that failed at their deadline and were retried | **`CLIENTS_FINISH`** for one run with the lookback of 40,000 bars |
| 9202 | | passed, with 2 warnings |
| 9203 | `CLIENTS_FINISH`, while it was dumped every 4 s | passed |
| 9204 | | passed, with 5 warnings |

The seed 9201 then ran once more at f5eb8f00, on 4 cores that were its own except in the last minutes. It passed, but narrowly: the run with that lookback failed twice at its deadline, and succeeded after 246 s.
Starting JVMs and compiling their code takes about 40% of the campaign's CPU time.

## A bound on planning

The same benchmark ran on 4 cores of a machine with a load average of 130 to 320, with two workers of 950 MB. Its closed loop measured 3.0 to 7.6 runs a second in four trials, so the new option `--capacity` now offers two builds the same load.
The first trial, at 1a2421bd and under a profiler, offered 38 runs a second. Its slowest light runs took 17 s, of which 10 were their submission, 4 their download and under 0.1 their evaluation. A feed batch took 17 s too.
**The scheduler was not the cause: the gateway was.** It planned every submission at once, with about one core.

`PlanningQueue` now bounds the compilations. These two trials had one build and 38 runs a second, which was over nine times their closed loops' rate. Cells are ranges over the four steps of the peak.

| measure | no bound | two permits |
|---|---|---|
| closed loop, runs/s | 3.0 | 3.9 |
| runs a second in the peak | 0.4 to 2.5 | 2.6 to 6.3 |
| light users' p50, s | 6 to 47 | 1.4 to 2.7 |
| their slowest run, s | some never ended | 23 |
| lag p99, s | 1.4 to 28 | 0.36 to 1.4 |
| slowest feed acknowledgement, s | 32 | 1.5 |
| runs that failed in their clients | 1,264 | 0 |

It is one pair, and the machine was slower for the trial without a bound. Both ended with about 2,000 runs queued.

| option | outcome |
|---|---|
| A permit for all of a submission's planning | Not built. Planning waits for the catalog, a shard and sometimes a scan, so that would cap a gateway at a few hundred runs a second |
| A permit for the compilation only | Chosen. If the later steps pile up, the compilations get less CPU time, which limits their inflow |
| A lower thread priority | Not built. A request's thread cannot raise its priority again |
| Refuse heavy users as soon as the scheduler has a backlog | Not built. The manual promises that excess work waits, up to `max_queue_seconds` |

## The campaign on 4 cores of its own

Each seed ran once for 240 s, without a bucket. No other work was pinned to the 4 vCPUs, but the machine's load average was up to 320. A trial of 9202 at e7443157 was stopped in its first seconds, to free the cores. No trial had a wrong or lost value.

| seed | build | outcome |
|---|---|---|
| 9201 | e7443157 | passed, with 2 warnings |
| 9202 | 1a2421bd | **`CLIENTS_FINISH`** |
| 9203 | e5c39248 | passed, with 2 warnings |
| 9204 | e5c39248 | **`CLIENTS_FINISH`** |

Both failures are the **recomputation** of the run with 40,000 bars, and not that run itself. On an idle cluster with the campaign's JVM options and similar data, the run costs its workers 0.9 CPU-seconds, and its recomputation 6, or 12 the first time.
A recomputation uses no stages, so that it checks them. Its row graph visits every bar once for each bucket of keys.

The kernel's scheduler statistics of the seed 9203 show what it gets. Gateways took 23% of the CPU time, coordinators 22% and stores 16%. All threads of tasks, scans and columns took 7%, or a quarter of a core, and ran for 4 to 7% of the time in which they were runnable.
Its 6 to 12 CPU-seconds thus need at least 24 to 48 s, if it gets all of that. Meanwhile a fault strikes some worker every 6 s. In the seed 9202, the host's cached blocks were also damaged at least three times during the run, which loses the finished buckets too.

A sixth of the buckets' time was a binary search for each bar's block. `BlockSeries` now tries the previous block first. That gain was not measured, and the seed 9204 failed with it.

## What stands in the way

| miss | cause | measurement |
|---|---|---|
| 90% of the goodput: the accepted excess | An accepted run costs the gateway, the coordinators and its client before it waits, and then a poll every 8 s. On one host those share the workers' cores | Those three took 1.2 of the 4 cores beside the closed loop, and 2.1 to 2.7 at 38 submissions a second. With 1,500 to 2,000 runs waiting and no new ones, they took 1.3 to 1.5 in one trial, and over 2.2 on a slower machine |
| 90% of the goodput: the restarted worker | It takes an equal share of the cores to start, host partitions and follow streams, even without tasks. Of its first 21 CPU-seconds, over a third were compilers, and a twentieth tasks | At 20 submissions a second: 8.0 runs a second with one worker, 4.1 and 3.9 in the 30 s after the restart, and at most 9.0 afterwards. The warm worker fell from 1.4 cores to 0.8 and 1.0 |
| Light users' p99 at most doubled | Every step of a light run shares a saturated host, and no priority acts between processes | In that trial the slowest took 0.25 s after the peak, 0.8 s with one worker, and 2.1 to 2.4 s in the other steps. Their mean had 175 ms of waiting for a core, and 40 of evaluation. At 38 a second, two light runs took 22 s after the restart: one lost an attempt, and one waited for cores. Neither was traced |
| The campaign | See above | A quarter of a core for all batch work |

| option | why it was not built |
|---|---|
| Keep a restarted worker a spare during a backlog | It would give about the 8.0 of 9.0 above. But with two workers, streams would have no standby and no second host for as long as the overload lasts |
| Polls of 30 s for a queued run | It would remove three quarters of the polls of a long queue. The clients promise progress, and a move from a paused gateway, within 8 and 11 s |
| Combine the gateway's requests for wait reasons | Not tried. It would save one of a poll's two remote calls |
| Skip a lookback's empty bars in the row graph, or use fewer buckets for few keys | Not tried. It is the likeliest way to make the campaign pass. Fewer buckets would lose more work at each fault |
| Notice damaged blocks before a bucket ends | Not tried. In the seed 9202 one failed 29 s after the damage |
