# The vote gate

## Problem

Raft assumes that a disk never forgets. Commit 100 entries on B and C while A is down, stop both,
put an old copy of B's disk back, and start A and B: they elect a leader without those entries.
`RaftRecoveryTest.losesAcknowledgedEntriesWithoutVoteGate` reproduces this on our adapter. A restored
node has also forgotten its term and its vote, so it can acknowledge a deposed leader or vote twice.

## Options

| Option | Outcome |
|---|---|
| Refuse votes in JRaft's meta storage, and open on a successful `readIndex` | Not built. It leaves the forgotten term open, depends on return-value checks of one JRaft version, and `readIndex` misses an entry that the node acknowledged before its restart and that commits afterwards |
| Remove and re-add the member at every start | Not built. It needs a leader, so it cannot restart a whole cluster |
| Filter messages in our own transport, against a bound learned from the peers | Chosen |

A starting replica answers only probes. Once it has heard all members, or the leader and enough
recovered members to intersect every quorum, it adopts their highest term and takes their newest log
position as a bound. It votes once its own log reaches the bound, and only in later terms. A leader
reports entries that are not yet on its own disk, because it may already count an acknowledgement of
them. The same rule founds a new group and restarts a whole one.

## Catching up without a leader

Release 0.1.0 let a replica that was still below its bound vote for a candidate that reached it. That
is safe, but the promise says that a node catches up *before* it votes. Refusing those votes is one
changed word, and by itself it deadlocks: after all members crash, the old leader usually has a few
entries that the others lack. Nobody can tell whether those were committed with a forgotten
acknowledgement, so they are part of the bound. One member is then open, two wait for a leader, and
the election needs two votes. A restore, which seeds one member, is the same case.

| Option | Outcome |
|---|---|
| Keep voting while behind, and reword the promise | Rejected: the promises are fixed, and obeying this one is possible |
| Bound only by the entries known to be committed | Unsafe: the commit index is not durable, and the old disk may have been the second copy |
| Run JRaft's replicator on a follower | Not built. It needs reflection into the node, and races with a real election |
| Copy the newest peer's log, as appends that commit nothing | Chosen: `LogCopier` and `LogSource` |

A replica that is behind and has seen no leader for 200 ms raises its term, searches backward for an
entry that it shares with the newest peer, and hands its own JRaft node that peer's entries, or its
snapshot first. It then opens and votes. Whoever it could have voted for under the old rule is a peer
that it can copy from, so no recovery becomes impossible.

The copy can overwrite a conflicting suffix. That is safe for two reasons:

- The source's last term is then greater than the replica's. Its log is a prefix of that term's
  leader's, and so has every entry that was committed in an earlier term. The replica's own
  acknowledgements count only toward such terms.
- A later leader may have told the replica to apply old entries that the source lacks. So the copy
  never starts below an index that the replica knows to be committed, and it ends at the first message
  from a leader. Raising the term voids acknowledgements that were still waiting for the disk.

## A forgotten vote with five members

Found by reading, not reproduced. X votes for C in term 5, and C pauses before it asks anyone else. X loses
its disk and recovers from the other three, which are all in term 4. The gate kept X from voting twice,
but not from acknowledging the leader of term 4. C then wakes and wins with X's old vote and one new one,
while the old leader still commits through X: two leaders with a quorum each.

X now adopts term 5 whenever a member has not reported, which costs one election. That bounds the forgotten
vote only if no candidate is two terms ahead of every witness, so a replica asks for votes only after a
quorum has reached the previous term. After an ordinary failure that is already true. With three members,
a replica always hears both others, and neither rule changes anything.

## Damaged snapshots

Reading JRaft for the copy showed three gaps that the random bit flips had not hit. It allocates as many
bytes as a length in the metadata file says, up to 2 GiB, and nodes exit when their heap is exhausted.
It deletes a snapshot whose metadata it cannot parse, which for a sole coordinator is the only copy. And
nothing covered the snapshot's term and members, or a RocksDB manifest that is cut short.
`RaftSnapshots` now parses the metadata before JRaft does, and keeps a checksum of it with each file
that is not a table. `RaftDamageTest` flips every bit of the metadata, and flips, truncates and deletes
each file of a replica (45 cases).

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
| `16 5 7`, with the log copy and the rules for a forgotten vote | 78,967 | 0 |

The sweep has no partitions and no power loss. The forgotten term is tested on the gate's rules
(`VoteGateTest`), not with a real deposed leader. The [simulation](raft-simulation.md) has partitions and deposed leaders.

## Forced recovery

A new token epoch is not enough. The gate can hold windows computed from input that the surviving
catalog lost, and would reuse them for whatever is imported instead. So a token epoch also starts a
new generation of every dataset.

The recovery test found a real gap: clients learned of new coordinators only while searching for a
leader, and lost the cluster when the last one that they knew died. Putting the addresses in heartbeat
replies did not fix the test, because the kill came within one heartbeat interval. `cluster add` now
also waits two intervals before the new coordinator votes.

## The elapsed clock after a restart

A restarted candidate learned how long it had been down from the replies to its vote requests. Under load,
`countsLossOfQuorumAsElapsedTime` once showed the 2 s outage missing. Two restarted members can elect one of
themselves before the survivor's reply arrives, and the first append then sets the survivor's clock back.
The clock is now part of the reports that a replica must hear before its gate opens.
