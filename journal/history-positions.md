# How a backup knows that the cluster still has its writes

**Problem.** After a rollback of all volumes, a backup replaced the only copy of the lost writes, and a follower committed an old state under a new time. Two scripts showed this. History ids, token epochs and cutoffs change only at a restore or a forced recovery, and a rollback looks like a restart.

## Options

None of the rejected options was built, so they have no numbers.

| Option | Why not |
|---|---|
| Compare the Raft index and term | Both histories restart from the same image and elect the same term, so the pairs repeat. Snapshots also delete the entries to compare. |
| A follower reads its last entry again and compares the bytes | It does not help a scheduled backup, and a snapshot can delete that entry. |
| The backup writes a witness into the catalog's registry | It covers neither the gate shards nor an older copy of a backup. |
| Record the time without a leader, and refuse a backup that ends in it | It trusts the clock of a machine that was just rolled back. |
| **Record each leader's term in the replicated state** | Chosen. |

## The design

Each new leader logs one command, and no request waits for it. The state keeps where each term ended. A backup stores each group's term id and last wall time, and asks before every commit whether the group contains that position, and the position of the backup that it replaces.

The first design used the term's start time as its id. A follower that applies the end of one log, and then the other log's term start, would have got a valid id. So the id is a hash that also covers the previous term and its end.

## Cost and limits

- An election adds one log entry and one record to a group, which is never deleted. A commit of a backup adds two reads for each group.
- Below feature level 4 nothing can be recorded. A follower then notices only a log that is shorter than its own, and a backup only fewer fence tokens.
- A snapshot of all machines with their memory resumes the leader's term, so only those two checks apply to it.
