# Concurrent producers erased each other's columns

- **Found by:** the tester of revisions, a model.
- **Symptom:** Two batches with different columns of one record were both acknowledged, and one value was hidden.
- **Cause:** The gateway compared a batch with the stored rows before its commit, which ignored rows that were appended since.
- **Fix:** `AppendBatch` names the row count that was compared. The catalog refuses a batch that omits a column if a later segment overlaps its event times, and `CheckedCommit` compares those segments and commits again.
- **Test:** `FeedIT.comparesAPartialBatchWithConcurrentRows`.
- **Cost:** Beside other producers with overlapping event times, a batch that omits a column can need several commits. After 50 it gets a retryable error. With 8 producers that all used one event time, on a busy machine, such batches took a median of 0.2 s and up to 2.3 s, against 0.024 s for complete ones. Complete rows and `repeats=records` are not affected.
