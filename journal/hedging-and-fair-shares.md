# Hedging instead of revoking, and shares by recent use

All figures are single runs on a 32-core machine that other work kept at a load of 20 to 70. They show large
effects only.

## Problem

- A paused worker set the interactive p99. Its leases were revoked after 0.32 s, and the same timeout revoked
  healthy workers' leases whenever a garbage collection was long. [Tuning it](failure-detection.md) had produced
  two decaying timeouts, a token bucket, a start-up factor and a straggler rule.
- With more waiting users than slots every user held none, so the queue was FIFO: a 0.03 s run waited 7 s. One
  run with long tasks held every slot, and another user's run waited up to 21 s.

## Hedging

A second lease on one task had looked like a large change to the gate. It is not, because the gate already lets
two tasks publish the same windows and compares them. A hedge is a new task over the same windows, and completing
one task ends the others that end at the same window.

| option | outcome |
|---|---|
| Revoke sooner | Not built: it trades latency for healthy leases |
| Drop a copy that loses its lease, since another exists | Rejected on paper. It forgets the count of lost leases, so a flow that crashes its workers would be passed from one to the next forever. The copy now waits, and is retried only if no healthy copy is left or 10 s pass |
| Hedge when a report is 120 ms late | Chosen |
| Never revoke a range task for silence | Tried. It leaves roll-ups and timed replays to their expiry, so 2 s of silence still revokes |
| Hedge a run's last task at 3 times its estimate plus 200 ms | Kept, for a worker that is slow but reports. It did not help in these trials: 22 of 477 attempts were superseded while estimates were poor and 9 of 1,873 afterwards, and every such copy that I looked at lost |

Deleted: sweep groups and their shared slots, the revocation rate limit, the straggler and omission rules, one of the
two decaying timeouts, and the start-up factor. `PeerHealth` replaces the separate judgements in the transport,
the scheduler and the node list. The stores' stall detector stays, because it compares disks, not processes.

## What set the latency

`DeskBenchmark --classes interactive --instruments 2000 --warm-up 40 --seconds 70 --faults workers`, on 6 workers
of 3 slots. One worker is killed at second 10 and restarted at 40, and another is paused from 30 to 55.

| build | tasks a run | p50 | p99 | slowest of 210 | revoked leases |
|---|---|---|---|---|---|
| hedging | 1.4 | 0.285 s | 0.90 s | 1.12 s | 1 |
| and estimates corrected by earlier runs | 5.7 | 0.188 s | 0.68 s | 0.83 s | 0 |

I had expected the faults to set the p99. They did not: the estimates were several times too low, so most runs
were one task on one core. A run's own tasks can't correct that, because they all start at once. Workers used 2.2
and 2.0 cores in the two trials, so the extra tasks cost nothing visible.

That first version measured a task's elapsed time. Waits for shared columns then inflated the correction, and each
run of a sweep kept the value from its submission, so one trial cut every sweep run into 18 tasks. The correction now
uses the worker's own evaluation time, and belongs to the burst. A sweep's runs then had 1.1 tasks each, and
interactive runs 4.3. That trial, with a sweep and at a machine load of 87, had a p50 of 0.28 s and a p99 of 0.89 s.

In each of two trials one of the slowest runs came within 3 s of the restart, although the restarted worker ran none of
its tasks. It became an owner of shared blocks at once, which is my guess at the cause, so it now owns none for 30 s.
I did not measure that change alone.

## Fair shares

| option | outcome |
|---|---|
| Order users by decayed use alone | Not built. A running task is charged only when it ends, so a run with long tasks would look idle |
| Fewest slots first, then least recent use | Chosen |
| Release a slot at the next commit | Chosen, but not enough: a task's first commit follows its lookback, which took many seconds in the reported case |
| Let a short run use each worker's retry slot | Chosen. This is what bounds the wait |

| an idle user's tiny run | reported for 0.3.0 | now |
|---|---|---|
| behind 240 runs of 20 users, on 8 slots (a backlog of 30 s) | 6 to 7.5 s | 0.04, 0.04 s |
| beside one `panel_forecast` run with 3, 10 and 20 regressors | 1.9, 5.1, 15 to 21 s | 0.07, 0.04, 0.04 s |

While users compete, one user's long runs get at most half of the slots. Two alternating pairs with a sweep of 200:

| limit | interactive p50 during and outside the sweep | the sweep |
|---|---|---|
| three quarters | 0.237, 0.235 s; 0.321, 0.204 s | 5.8; 11.8 s |
| half | 0.204, 0.176 s; 0.297, 0.278 s | 6.2; 10.1 s |

The noise is as large as the difference. The sweep was not clearly slower, so the lower limit stays. The warm-up copies
for cold workers were not measured again.
