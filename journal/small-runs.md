# The rate of small runs

## Problem

On 1,000 nodes, whole runs reached 1,500 to 2,000 a second instead of 3,000 ([trial 5](thousand-nodes.md#trial-5)). Four cores saturate at about 250 a second, so one machine cannot show that limit.
It can count what a run costs, and a simulation can show what the scheduler's policy allows. **Neither proved which limit the trial met.** This entry removes three candidates.

## What a run costs

A probe counted requests under `CommitRateBenchmark --flows 100`, with 3 coordinators, 3 stores, 2 workers and a gateway on 4 overloaded cores. The counts leave out repeated requests.

| requests for each run | before | after |
|---|---|---|
| catalog reads | 3 | 1 |
| catalog commands | 1, and a read and another after a race on the name | 1; measured 1.00 to 1.08 |
| shard reads by the gateway | 3 | 2, and one for each flow in 3 s |
| the scheduler's load | 1 | at most 40 a second for each gateway; measured 0.11 to 0.26 |
| shard commands | 3: submission, grant and commit | the same |
| stagings, token checks | 3, up to 3 | the same |
| watches and polls of the scheduler | 2 to 4 together | the same |

Log entries, their syncs and the confirmations of reads are shared, and so bounded by their latency: there were 4 to 7 Raft messages and 6 to 9 confirmations for each run.
At 252 runs a second, a run took 7.8 ms of CPU time in the coordinators, 3.0 in the gateway, 2.3 in the workers and 1.4 in the stores. The busiest threads were the scheduler's with 0.41 ms, an apply thread with 0.19 and the
readers with 0.16. Coordinators on so few cores have only the C1 compiler, so those are upper bounds. No clean pair of CPU times before and after was taken.

## Slots

`SchedulerRateBenchmark` drives the real scheduler with 960 scripted workers on 32 hosts, and at most 6,000 open runs of one user. By default a task computes for 2 ms, and is on its worker for about 165 ms.
Each figure is one run, in runs a second.

| load | before | shares by work |
|---|---|---|
| 3,100 offered, beside 3,100 streams | 3,100 | 3,100 |
| 8,000 offered | 5,630 | 7,930 |
| 3,100 offered, tasks of 12 ms | **1,530** | 3,100 |
| 3,100 offered, staging takes 400 ms instead of 100 | 2,770 | 3,100 |

Only tasks of under 10 ms could do without a slot, and only three for each slot. A worker now has eight shares of 5 ms for each slot, and a task of up to 20 ms takes shares by its work.
Letting an attempt keep its reservation's shares gained under 1%, and was dropped.

**A wrong guess.** The first simulation stopped at 2,070 runs a second with a thread that was half busy, just as the trial had. But its shards always answered a dispatch before a watch, and then no task was ever
[measured](bugs/bug-dispatched-task-counts-as-adopted.md). With both orders, that bug costs no rate.

## The scheduler's thread

| change | its own effect |
|---|---|
| A poll with the same standbys does not compare them with the plan | Those comparisons were a quarter of the simulation's profile. A run took 145 to 170 µs before and 119 after, on busy cores |
| A busy scheduler encodes and writes its messages on another thread | They were 15 to 25% of the thread's profile without TLS. Not timed |
| Announced and logged specs are compared in the compact encoding | CBOR was 5 to 8% of that profile. Not timed |
| An early task leaves in the cycle that places it, not in the next | From the gate's command until a worker heard of the run, with round trips of 10 ms: the 75th percentile was 24 and 19 ms before, and 16 after; the 90th 27 and 25, and 21 |

## Busy names

A submission's command races with any other of the name that began after its token's check time. The gateway now advances that time to the newest log time that it has read, if the client is still connected.
Under overload, a busy name's requests also [overtook each other](bugs/bug-overtaken-submissions-starve.md), and each repeat added to the load.

## What is left

- Streams beside small runs were not measured. A stream's token check can wait for one of small runs, since a store has one in flight for each shard.
- Each change of a flow visits all its running runs in the shard, which grows with the backlog of a busy flow.
- The checks of late records filter 2,048 samples several times for each submission, which is a fifth of a small run's planning.
