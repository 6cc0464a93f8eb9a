# A store with the only copies was "safe to stop"

- **Found by:** the operator tester, a model.
- **Symptom:** With `copy_count` 1 and two stores, `check-stop` accepted either.
- **Cause:** It asked only whether each blob had its configured number of copies.
- **Fix:** With one copy, only a drained store is safe to stop. `cluster remove` still accepts a store that is down, because that is how a lost one is forgotten, and it deletes nothing.
- **Test:** `NodeIdentityIT.storeWithSoleCopiesIsSafeToStopOnlyOnceDrained`.
- **Cost:** None.
