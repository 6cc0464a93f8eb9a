# An earlier snapshot cannot be exported after a column is widened and compacted

- **Found by:** the imports tester, a model
- **Trigger:** seal a dataset with an `int64` column, import a later file with `--type COLUMN=float64`, and let the segments be compacted.
- **Symptom:** `dataset export --snapshot EARLIER` exits 1 with `[INTERNAL] IllegalArgumentException: column 'volume' has type INT64, not FLOAT64`. It worked before the compaction.
- **Cause:** Compaction rewrote sealed integers with the widened schema.
- **Fix:** Compaction keeps its segments' types, and does not merge across a change of type. A reader narrows floats that an earlier release wrote, and refuses those from 2^53 on, which may be rounded.
- **Test:** `FeedIT.keepsSealedIntegersThroughWideningAndCompaction` and `DatasetReaderTest.readsWidenedSegmentWithEarlierSchema`.
- **Cost:** One more segment for each widening.
