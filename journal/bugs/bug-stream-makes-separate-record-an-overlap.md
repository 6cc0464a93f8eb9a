# Under a stream, an equal record with another known time was skipped

- **Found by:** a tester of revisions, a model.
- **Symptom:** `--overlap skip` dropped the second of two equal fills.
- **Cause:** All rows after the history frontier were matched by their values alone.
- **Fix:** Such rows now always keep their source time, and `VersionMatcher` ignores the time only of those without one.
- **Test:** `RepeatRulesTest.keepsAnEqualRecordWithAnotherKnownTimeUnderAStream`.
- **Cost:** Every import under a stream stores one more column.
