# A backfill of a dataset with many files ended all coordinators

- **Found by:** the imports tester, a model.
- **Symptom:** With 1.28 million imported files, a one-row backfill exhausted each coordinator's heap, again at each restart.
- **Cause:** `FileTable` decoded all entries of a generation into one list.
- **Fix:** It reads 128 entries at a time. The writes are the same, so the fix needs no feature level, and a stuck log replays. Reverts, restores and recoveries use the same code.
- **Test:** `FileTableTest`.
- **Cost:** None. The copy is still one log entry, during which the catalog waits.
