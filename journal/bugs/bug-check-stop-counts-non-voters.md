# `check-stop` counted coordinators that do not vote

- **Found by:** the operator tester, a model.
- **Symptom:** The only voter was declared safe to stop.
- **Cause:** `StopCheck` took the union of all peers' own member lists for the voters.
- **Fix:** It asks each group's leader with `ListVoters`. The status warns of a coordinator in service that does not vote.
- **Test:** `NodeIdentityIT.coordinatorThatDoesNotVoteMakesNoStopSafe`.
- **Cost:** One more read of each group for a status.
