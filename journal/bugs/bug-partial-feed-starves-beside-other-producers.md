# A feed that omitted a column starved beside other producers

- **Found by:** the tester of the import fixes, a model.
- **Symptom:** Beside 16 producers of other keys with late rows, `feed send` sent nothing.
- **Cause:** The fix for concurrent producers compared only ranges of event times.
- **Fix:** `RecentBatchTable` keeps hashes of the keys and records of each dataset's last 512 batches, and only a common hash is a conflict. With that alone the script still failed, so `StoredRecordReader` also loads small segments concurrently, to stay within those batches. It then passed 3 of 3 runs, on a less busy machine.
- **Test:** `FeedIT.comparesAPartialBatchWithConcurrentRows` and `StoredRecordReaderTest.loadsSmallSegmentsConcurrently`. The first fails if hashes are ignored. The second fails without the prefetch. It passed with a sequential prefetch, so each load now waits for the other.
- **Cost:** An append logs and stores up to 10 kB of hashes. Without hashes the ranges decide: for batches of over 1,024 rows that share keys or have over 1,024. Beside many of those, a partial batch can still starve; sending every column avoids it.
