# Evaluating before the lease

## Problem

A short run waited for four syncs in series: its submission, its grant, its staging and its commit. A shard also has only one dispatch in flight, so a grant could wait for two.
Under the whole desk, `queue` and `dispatch` took 12 to 33 ms of a typical interactive run, and 127 to 250 ms of the slowest 1%.

## Options

| option | outcome |
|---|---|
| A tentative token, which the leader issues before its grant is durable | Not built. A successor could issue the same token again, and stores would hold two contents under one blob id |
| The grant inside the submission's entry | Not built. The gateway would have to ask the scheduler first, and later tasks would still wait |
| **No token until the grant is durable, but no wait for it either** | Chosen (82d202be) |

A batch task's output depends only on its spec and windows, so it needs the lease only to stage. Two hints remove the two waits, and neither is replicated state:

- The shard's leader reports a run to the scheduler when it *proposes* the submission. The grants follow that entry in the same log, so both are replicated at once.
- The scheduler sends a task to its worker when it *places* it. The worker keeps the parts until a lease with an equal spec and equal windows arrives.

**The one danger** is a repeat of a submission. It has the same run id, but is planned again, so it can name a newer snapshot. If the first is announced and then lost with its leader,
the scheduler knows the wrong spec. It therefore compares the bytes of each repeated spec, and so does the worker. `EarlyStartTest` forces that case. The simulation sends two specs for every run and checks
`ASSIGNMENT_HAS_LOGGED_SPEC`, but it was not shown that its faults reach the case.

No message withdraws a task. One whose grant fails computes for at most 2 s outside the scheduler's account. A shard that is full announces nothing, so refused submissions cannot cause that at will.
Flows with states, replays and streams wait for their leases as before.

## Measurement

The whole desk with seed 511, each time on a new machine, in ms. The second commit also has [the new order of writes](disk-window.md), which shortens the same syncs while the disk is slow. The middle half
hardly meets a slow disk, so its gain is this change's.

| `queue` + `dispatch` | afdccbc7 | 49f22e74 |
|---|---|---|
| middle half of the interactive runs | 23 | under 15, since each fell below the report's threshold |
| mean | 46 | 9 |

## Parts out of order

A short run's slices end together, and a part was staged only after all earlier windows. So nearly all bytes reached the disk after the evaluation. The ledger needs a lease's parts to be committed in increasing
order, which a counter cannot give to parts that are staged ahead. The number now starts with the part's first window (38eaae3a), and a short run's parts have 2 MiB instead of 4.
Its own gain is not established: the one trial with it had a steal of 5%.

## What is left

- The submission takes 21 to 27 ms. A profile of the gateway has 11.6 ms of CPU time for each, of which compiling is 4.3 and planning 3.8. No method has more than 5%, so only
  warmer code or less analysis would help. Four or five reads of the coordinators are in series, and overlapping two of them would save about 3 ms.
- A minute run's submission takes about 100 ms, probably in the scan for late bars, which was not profiled.
