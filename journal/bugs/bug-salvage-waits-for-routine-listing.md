# Blobs of a lost move stayed unreadable until a slow listing reached them

- **Found by:** the operator tester, a model, by reading.
- **Symptom:** After a forced recovery, reads failed for 30 s per 1,000 earlier keys of the group.
- **Cause:** Salvage ran at the pace of the collection of garbage.
- **Fix:** `ObjectCollector` lists all pages without a pause when it sees a new token epoch.
- **Test:** `ObjectStoreIT.recoversBlobsWhoseMoveAForcedRecoveryHasLost`.
- **Cost:** In a recovered or restored cluster, a store lists its groups' objects once at each start.
