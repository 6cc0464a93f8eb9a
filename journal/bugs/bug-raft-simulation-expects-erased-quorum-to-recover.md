# The Raft simulation expected an erased quorum to recover

- **Found by:** `bin/check-mutations`, whose control run has 2,000 seeds where CI has 300.
- **Symptom:** Seeds 938, 963 and 1405 violated `GROUP_RECOVERS`.
- **Cause:** The test was wrong. In these seeds a quorum loses its disks after three elections and before the first commit. The remaining disks would be the same if their entries had been committed, so the vote gate rightly stays closed since [it checks for that](bug-recovery-disables-erased-quorum-check.md). The test used its own knowledge that nothing was committed.
- **Fix:** In exactly that state, the simulation requires the erased members to stay closed. The product is unchanged.
- **Test:** `RaftSimulationTest.quorumErasedBeforeTheFirstCommitStaysClosed`.
- **Cost:** A group that loses most disks after three elections without a commit needs a forced recovery.
