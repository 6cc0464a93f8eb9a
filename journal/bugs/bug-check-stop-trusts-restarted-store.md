# `check-stop` trusted a store that had just started

- **Found by:** the operator tester, a model.
- **Symptom:** For seconds after its start, a store with the only copies was declared safe to stop.
- **Cause:** `Replicator.isRepaired` saw no pending blob before the verdicts on the stored blobs had arrived.
- **Fix:** It waits for a complete pass of the collector in every group, and the blobs of that pass are due at once.
- **Test:** `CopySafetyTest.restartedStoreIsRepairedOnlyOnceItsBlobsHaveCopies`.
- **Cost:** `check-stop` refuses until a restarted store has checked its blobs.
