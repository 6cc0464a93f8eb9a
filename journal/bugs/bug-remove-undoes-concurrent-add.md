# `cluster remove` undid a concurrent `cluster add`

- **Found by:** a tester, a model.
- **Symptom:** Both succeeded, but a group had two voters.
- **Cause:** A removal read the voters, waited for a silent peer's probe, and then wrote the stale set.
- **Fix:** A coordinator changes a group's voters for one request at a time.
- **Test:** `NodeIdentityIT.removalOfSilentVoterKeepsConcurrentlyAddedOne`.
- **Cost:** None.
