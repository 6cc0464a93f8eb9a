# Repair never passed over a store whose writes fail

- **Found by:** the consensus tester, a model.
- **Symptom:** Blobs that ranked such a store among their best three stayed at two copies.
- **Cause:** Only `DISK_FULL` removed a target. A store whose writes fail at once is neither full nor stalled.
- **Fix:** An internal error, which is how a store reports an I/O failure, removes it for that blob too.
- **Test:** `CopySafetyTest.repairSkipsStoreWhoseWritesFail`.
- **Cost:** None.
