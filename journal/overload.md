# Overload: idle cores, the queue and light users

This continues [one budget for a host's cores](host-budget.md). The machine had other work throughout, with a load average of 30 to 260 on 32 vCPUs.

## Long runs beside idle cores

In the [whole desk](where-the-time-goes.md), a third of the machine was idle while a risk run spent half of its time throttled. `CorePool` removed half a thread whenever one had waited in the run queue, and added that much only once all had
not. By that rule, a chance of 30% of such a wait leaves 2.3 threads, and bursts of streams, collections and compilers give that chance beside idle cores. It then subtracted the short threads again.

The pool now reads the idle time of its processors, and aims at 10%. That needs no shared state either. Always running the worker's share at a low priority was not tried: each node is its own scheduling group, so a priority does not protect other nodes.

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

## What is left

- **The fault campaign still fails on 4 cores.** At bd8bfa31, seed 9203 had one recovery after 61.2 s and one client that did not finish, whose run with a lookback of 40,000 bars missed its deadline twice. No value was wrong or lost.
  Seeds 9201 and 9202 were stopped after 7 minutes without a report, and 9204 was not run. The scheduler revoked no task for a stall; it revoked for silence 53 times.
- The whole desk with 40% of its CPU time taken away was not run.
- Planning should wait in the users' queue too, or run at a lower priority than short tasks.
- Reads whose callers have gone are not dropped in stores or block owners, and a change of a block's owner has no budget.
- Coordinators have no reserved cores. They kept their quorum beside 30 workers each on 1,000 nodes, but those hosts were not saturated.
