# Repair never passed over a store whose writes fail

- **Found by:** the consensus tester, a model.
- **Symptom:** Blobs that ranked such a store among their best three stayed at two copies.
- **Cause:** Only `DISK_FULL` removed a target. A store whose writes fail at once is neither full nor stalled.
- **Fix:** Every failed write, except for a timeout, removes it for that blob too.
- **Test:** `CopySafetyTest.repairSkipsStoreWhoseWritesFail` and `repairSkipsStoreThatReportsWriteErrorsAsUnavailable`.
- **Cost:** None.
