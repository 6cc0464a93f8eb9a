# Concurrent producers erased each other's columns

- **Found by:** the tester of revisions, a model.
- **Symptom:** Two batches with different columns of one record were both acknowledged, and one value was hidden.
- **Cause:** The gateway compared a batch with the stored rows before its commit, which ignored rows that were appended since.
- **Fix:** `AppendBatch` names the row count that was compared. The catalog refuses a batch that omits a column if a later segment may have one of its records, and `CheckedCommit` compares those segments and commits again.
- **Test:** `FeedIT.comparesAPartialBatchWithConcurrentRows`. Its two cases with one key fail without the catalog's check.
- **Cost:** See [the starvation that it first caused](bug-partial-feed-starves-beside-other-producers.md).
