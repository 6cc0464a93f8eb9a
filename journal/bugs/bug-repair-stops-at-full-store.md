# Repair never passed over a full store

- **Found by:** the consensus tester, a model.
- **Symptom:** With three full stores, three disk losses in turn lost acknowledged imports.
- **Cause:** `Replicator` took only the best-ranked stores as targets, and retried `DISK_FULL` on the same store for ever.
- **Fix:** `placeCopies` removes a store that answers `DISK_FULL` from the candidates of the blobs that it lacks, and selects again. Its existing copies still count.
- **Test:** `CopySafetyTest.repairSkipsFullStore`.
- **Cost:** None measured.
