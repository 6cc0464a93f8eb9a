# A leader's damaged snapshot kept a coordinator from recovering

- **Found by:** reading; a tester, a model, reproduced it.
- **Symptom:** The follower refused the same snapshot again and again, although the third coordinator was intact.
- **Cause:** Only the receiver verified a snapshot.
- **Fix:** After a refusal, `SnapshotVerifier` reads the snapshot. If it is corrupt, the leader hands over to another recovered voter, or takes a new snapshot if there is none. Leadership is not balanced while a voter catches up.
- **Test:** `RaftDamageTest.refusesADamagedSnapshotOfTheLeaderAndCatchesUpFromItsSuccessor`, which no longer stops the leader.
- **Cost:** None.
