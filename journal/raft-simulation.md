# Simulating the vote gate and the log copy

## Problem

The [cluster's simulation](simulation.md) replaces consensus with one committed log. So the [vote gate](vote-gate.md)
and the log copy, which exist because Raft's assumptions fail, had only arguments, unit tests and a sweep of real
processes without partitions.

## Options

| option | outcome |
|---|---|
| Run JRaft on a simulated clock and network | Not built. Its disruptors, timers and thread pools cannot be replaced |
| Model the gate's rules too | Rejected: it would test the model |
| Run the production classes over a model of JRaft's node | Chosen |

`GroupRecovery`, `LogCopier`, `LogSource` and `PeerReports` now have no thread, sleep or clock of their own, and see
the node through `LocalReplica`. They run with `VoteGate`, `ElectionPolicy` and `LeadershipCheck`, and exchange JRaft's real
messages. The model follows the handlers of JRaft 1.4.1: a log that reaches the disk later than memory, a leader that
counts forgotten acknowledgements, and the conflict between two leaders of one term.

A seed chooses 3 or 5 members, the weight of each kind of fault, and the events that trigger one, such as a vote. Half
of the seeds damage only a minority of disks at a time. The others damage any disk while another has a log and a term
that are at least as new.

## What it found

With a minority of damaged disks, 8,000 seeds found nothing. With the stronger faults, 5 of 8,000 had a member vote with an
empty log after commits. A gate takes its bound from reports of different ages. Member A reports an empty disk and then copies
B's log. B loses its disk, and reports that. The log is in neither report, although it always existed.

| option | outcome |
|---|---|
| Accept only reports younger than a second | Rejected: safety would depend on how long a copy takes |
| Ignore a report that precedes the start of another reporting process | Chosen. A disk changes only across a restart, so the remaining reports cover one instant. It costs at most one more probe |

With that rule 8,000 seeds had no violation, and 4 without it. The final simulation ran 12,000 seeds without one: 89,116 elections,
1.6 million commits, 301,028 copied pages and 17,912 copied snapshots.

Two other reports were the model's errors. It overwrote entries below a snapshot, and let a leader accept writes before
its first commit.

## Seeded defects

Each row removes one rule. `bin/check-mutations` has those that at least 8 of the 2,000 seeds catch.

| defect | seeds of 2,000 that fail |
|---|---|
| A gate opens before its log reaches the bound | 1,494 |
| No log copy | 992 |
| A read is not confirmed | 73 |
| A copy sends no snapshot | 56 |
| A closed gate accepts entries | 16 |
| A copy commits its entries | 8 |
| One witness is enough | 3 |
| The peers' term is not adopted | 1 |
| Reports from before a peer's start count | 1 |

Faults at random times, with links that only delayed messages, caught "a closed gate accepts entries" in 2 of 3,000 seeds. Lasting
partitions and several faults on one member at once gave the table's 16 of 2,000.

## Limits

No seed of 2,000 notices the removal of these rules, so for them the simulation adds little to the arguments in [the vote gate](vote-gate.md):

- the least term of a vote, the extra term for a silent member, the limit on candidacy, and the leader among the witnesses, which `VoteGateTest` checks directly;
- the lowering of the bound, and a recovering member's refusal to confirm reads;
- the copy's own new term, its end at an election, and its checks of the source's position, of the committed index and of a log that changes while it is read, which `LogCopierTest` checks directly.

A further invariant, that every acknowledgement that a leader counts stays true, held for 2,000 seeds but noticed none of the copy's rules either. It was not kept.

The model has no changes of membership, no forced recovery and no transfers of leadership. It installs a snapshot in one step.
