# Revoking a failed worker's leases, and no healthy one's

## Problem

The [0.32 s report timeout](desk-load.md) cost healthy workers their leases while JVMs warmed up or the machine
was overloaded. And a worker that failed together with the scheduler was noticed only after 3 s.

## What delays a report

My first guess was the report loop, which ran on a virtual thread and slept after each reply. I timed its calls and
sleeps on a saturated cluster (6 workers on 8 shared cores, interactive p50 12 s). One call took over 250 ms, no
sleep did, and no lease was revoked. So a busy CPU is not enough.

Safepoint logs of a lighter run showed a likelier cause: young collections of 120 to 275 ms in every worker, 2 to 5 s
apart, against a tolerance of 260 ms. I did not match each false revocation to a pause. The detector had three faults:

- Gaps were measured on the attempts that a worker still held, so a gap that cost it all of them raised no timeout.
- A gap was forgotten with a half-life of 3 s, about when the next collection came.
- An assignment that had not arrived yet counted as silence, although its worker was reporting.

## Options

| option | outcome |
|---|---|
| a longer fixed timeout | Not built: it delays every recovery from a pause |
| a duplicate attempt instead of a revocation | Not built: it needs two leases on one task in the gate |
| heartbeats that continue through a safepoint | Not built: they need native code or a second process for each worker |
| measure gaps for the worker, and keep 1.5 times a gap with a half-life of 20 s | Chosen. Five scripted pauses of 400 ms, 5 s apart, cost 1 lease instead of 5 |
| start a cold worker at such a gap of 0.6 s | Chosen. A scripted 500 ms pause in its tenth second costs no lease |
| 3 s for an attempt that a reporting worker omits | Chosen. A scripted delivery delay of 2.5 s costs no lease |
| report from a platform thread at a fixed rate; check every 25 ms instead of 50 | Chosen; not measured alone |
| a new scheduler connects to the workers that it has not heard from | Not built: up to 1,000 handshakes in its busiest second |
| a new scheduler times them from the latest registration of another worker | Chosen: the wait follows the workers' actual search |

## Result (84d0dc8)

Three alternating pairs of `DeskBenchmark` runs on 8 dedicated cores, with `--workers 4 --slots 2 --worker-heap 2048
--instruments 2000 --trades 3000000 --feed-rate 20000 --streams 8 --rate 4 --warm-up 30 --seconds 45`. The new build
is 0.2.0 with only these changes and those to [the scheduler](scheduler.md) and [sweeps](sweep-groups.md). No run
failed, and the sampled results were right.

| measure | 0.2.0 | new |
|---|---|---|
| times that a healthy worker lost leases, warm-up included | 2, 2, 2 | 0, 0, 0 |
| silence until a paused worker's revocation | 334, 349, 362 ms | 360, 340, 362 ms |
| slowest interactive run due around the kill | 2.17, 2.25, 1.45 s | 1.17, 0.70, 1.88 s |
| interactive p50 | 0.45, 0.46, 0.44 s | 0.44, 0.37, 0.42 s |
| interactive p99, of 149 runs | 2.25, 2.39, 1.74 s | 1.84, 1.87, 1.91 s |
| the sweep, during which a worker is killed | 16.1, 17.6, 16.1 s | 12.6, 13.6, 14.1 s |
| live lag p99 | 296, 215, 478 ms | 231, 218, 242 ms |

With `--seconds 80`, a worker is paused as the scheduler's coordinator is killed. In one pair on shared cores, the
new scheduler revoked its leases after 668 ms instead of 3,035, and the greatest live lag was 0.62 s instead of 3.09.

## Cost and distance left

A worker that is paused in its first 30 s of work, or soon after a long collection, is noticed later than before: after
0.64 s instead of 0.32 at its tenth second. A warm worker's first pause over 260 ms still costs its leases, because nothing
outside the JVM can tell it from a stopped process. A stream without a standby whose worker dies together with the
scheduler waits for its lease to expire, because no scheduler saw the connection close. Nothing here was run on 1,000 nodes.
