# A restore on each host gave diverging replicas

- **Found by:** the operator tester, a model.
- **Symptom:** After `cluster restore` on every host, a failover dropped acknowledged writes.
- **Cause:** Each host wrote entry 2 with its own wall time, and Raft took the entries for equal.
- **Fix:** The seeded entries depend only on the backup. The restored state says that a token epoch is pending, and the first leader logs it, so two restores still share no token. The backup's start time is the history id, so hosts that restore different backups ignore each other.
- **Test:** `RaftRecoveryTest.agreesOnOneTokenEpochAfterEachMemberWasSeededSeparately`.
- **Cost:** None.
