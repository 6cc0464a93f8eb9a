# A forced recovery disabled the check for an erased quorum

- **Found by:** the operator tester, a model.
- **Symptom:** After one forced recovery, two empty disks and a lagging third formed a quorum, and a window was published twice.
- **Cause:** `VoteGate` took a group for new while its last index was at most its term. A forced recovery adds a million to the term, and an idle shard can also have more terms than entries.
- **Fix:** A log with a forced recovery is never new. Nor is one beyond the seeded entries whose voters have no term, because its entries took elections.
- **Test:** `VoteGateTest.staysClosedWhenQuorumIsEmptyAndTermExceedsIndex`.
- **Cost:** None.
