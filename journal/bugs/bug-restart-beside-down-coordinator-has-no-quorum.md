# With one coordinator down, a restart of another ends the quorum

Open. Found by the journal and the manual. Of three coordinators, two run and serve nothing. After a full stop, all must start.

No fix is safe while a node may return with an old disk. Suppose that A runs, B has restarted and C is down. In one history, B's disk is as it left it. In another, B and C committed entries while A was cut off, and B then got an earlier copy of its disk. A and B have the same bytes in both. If they elect a leader in the first, they do so in the second, and lose acknowledged commits: `RaftRecoveryTest.losesAcknowledgedEntriesWithoutVoteGate`.

| Option | Why not |
|---|---|
| A marker of a clean shutdown, the directory's inode, file times or the machine's id | A volume that is rolled back on the same machine has them too |
| The positions that stores witness | They are polled each second, so they lack the newest commits |
| At a clean stop, B leaves its term and position in the memory of A alone, which hands them to the next B that asks | Not built. Every other start of B hears from A and so voids the record, except one with `--trust-disk`. After such a start and a rollback, the record would vouch for an old disk |
| Stores acknowledge every commit as witnesses | That makes them voters, which five coordinators already are |
| Commit only on all three | Then one coordinator that is down stops all writes |

Five coordinators tolerate it, and `--trust-disk` lets an operator state the missing fact. See [The vote gate](../vote-gate.md). `known-bugs/restart-beside-down-coordinator-has-no-quorum/repro.py` shows it.
