# The vote gate

## Problem

Raft assumes that a disk never forgets. Commit 100 entries on B and C while A is down, stop both,
put an old copy of B's disk back, and start A and B: they elect a leader without those entries.
`RaftRecoveryTest.losesAcknowledgedEntriesWithoutVoteGate` reproduces this on our adapter. A restored
node has also forgotten its term and its vote, so it can acknowledge a deposed leader or vote twice.

## Options

| Option | Outcome |
|---|---|
| Refuse votes in JRaft's meta storage, and open on a successful `readIndex` (the earlier study) | Not built. It leaves the forgotten term open, depends on return-value checks of one JRaft version, and `readIndex` misses an entry that the node acknowledged before its restart and that commits afterwards |
| Remove and re-add the member at every start | Not built. It needs a leader, so it cannot restart a whole cluster |
| Filter messages in our own transport, against a bound learned from the peers | Chosen |

A starting replica answers only probes. Once it has heard all members, or the leader and enough
recovered members to intersect every quorum, it adopts their highest term and takes their newest log
position as a bound. It then supports only candidates that reach the bound, in later terms. A leader
reports entries that are not yet on its own disk, because it may already count an acknowledgement of
them. The same rule founds a new group and restarts a whole one.

The replica can thus vote for a complete candidate while it is still copying entries. That is as safe
as catching up first, and keeps the quorum if the leader dies during the copy. It answers no client
and is no candidate until its own log reaches the bound.

## Cost

With 3 coordinators, one down and one restarted is no quorum. This cannot be avoided: the two could
have committed entries that the third lacks. Five coordinators tolerate it. `--trust-disk` lets an
operator supply the missing fact, and is off because a wrong statement loses data.

If a quorum of disks is empty, the gate stays closed until a forced recovery. If every copy of an
entry is on a disk that was rolled back, nothing can detect that.

## Evidence

`bin/benchmark CoordinatorFaultSweep FAULTS COORDINATORS SEED` kills, pauses and wipes coordinators
under 16 compare-and-set clients. The first two rows predate the shared heartbeat of raft-adapter.md.

| Arguments | Writes, each read back | Violations |
|---|---|---|
| `60 3 1` | 114,430 | 0 |
| `50 5 2` | 88,145 | 0 |
| `25 3 3` | 58,386 | 0 |
| `8 3 4`, on 2 shared cores | 10,591 | 0 |

The sweep has no partitions and no power loss. The forgotten term is tested on the gate's rules
(`VoteGateTest`), not with a real deposed leader.

## Forced recovery

A new token epoch is not enough. The gate can hold windows computed from input that the surviving
catalog lost, and would reuse them for whatever is imported instead. So a token epoch also starts a
new generation of every dataset.

The recovery test found a real gap: clients learned of new coordinators only while searching for a
leader, and lost the cluster when the last one that they knew died. Putting the addresses in heartbeat
replies did not fix the test, because the kill came within one heartbeat interval. `cluster add` now
also waits two intervals before the new coordinator votes.
