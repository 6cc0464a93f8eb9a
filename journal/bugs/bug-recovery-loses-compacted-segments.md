# A forced recovery lost the segments of an earlier snapshot

- **Found by:** the known tester, a model, from the manual.
- **Symptom:** A snapshot whose seal had survived gave `BLOB_NOT_FOUND`.
- **Cause:** Stores deleted retired blobs after 20 s, although a lagging voter still referenced them.
- **Fix:** `DeadBlobQueue` keeps a dead blob until every voter has the log up to its verdict, and asks again after a token epoch. This includes blobs that look like orphans, because a restarted store does not know which were committed. `ObjectCollector` waits likewise.
- **Test:** `DisasterRecoveryIT.keepsCompactedSegmentsThatTheSurvivorStillReferences` and `InventoryTest`, which excludes a longer delay.
- **Cost:** Orphans stay about 2 s longer. While a coordinator is down, garbage and dead objects stay until it returns or is removed.
