# A valid feed batch that omits a column fails with `BLOB_NOT_FOUND` during a compaction

- **Found by:** the history tester, a model.
- **Symptom:** A valid batch got a final HTTP 500.
- **Cause:** The check listed the segments once, and a compaction retired one of them.
- **Fix:** `StoredRecordReader` starts again on a new manifest.
- **Test:** `StoredRecordReaderTest.readsTheReplacementOfARetiredSegment`.
- **Cost:** None.
