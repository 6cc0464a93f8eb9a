# A coordinator that a forced recovery had dropped kept the lost entries

- **Found by:** the operator tester, a model, by reading.
- **Symptom:** It was added again with its old disk, and then had five lost values in place of four acknowledged ones.
- **Cause:** Raft never removes an applied entry, but a forced recovery gives the indexes of lost entries to new ones.
- **Fix:** The leader refuses to add a replica whose log ends before its last forced recovery, unless its own log has that last entry. A member that starts on such a disk keeps its vote gate closed. Both ask for an empty disk.
- **Test:** `RaftRecoveryTest.addsDroppedMemberOnlyWithoutTheEntriesThatARecoveryLost` and `VoteGateTest.staysClosedWithLogFromBeforeForcedRecovery`.
- **Cost:** None.
