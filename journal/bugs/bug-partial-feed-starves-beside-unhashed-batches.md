# A feed that omitted a column starved beside `repeats=records` producers

- **Found by:** the developer of [the fix for producers with record ids](bug-partial-feed-starves-beside-other-producers.md), a model.
- **Symptom:** Beside 56 producers of other keys with late rows, `feed send` sent 50 of 30,000 rows and failed with "Read timed out".
- **Cause:** Batches that need no check had no hashes in the catalog, so each one in the partial batch's range of event times was a conflict. The comparison also looked up each row in each segment: 26,000 rows and 2,900 segments took 25 s.
- **Fix:** Every feed batch commits its hashes, and `StoredRecordReader` looks up each key once for a segment.
- **Test:** `FeedIT.commitsAPartialBatchPastSeparateRecordsOfOtherKeys`.
- **Cost:** Batches of `repeats=records` and `--absent-as-null` also log up to 10 kB of hashes.
