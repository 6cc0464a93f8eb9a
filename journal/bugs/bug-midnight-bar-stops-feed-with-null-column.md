# A running feed refused its bar at midnight

- **Found by:** a tester, a model.
- **Symptom:** With a column `time` and a field that was always null, the batch at 00:00Z was refused as "only a date".
- **Cause:** A regression: the null field stayed a new column, so every batch was checked as a sample.
- **Fix:** A batch is a sample only if a column gets its first value, and only a new column is checked for times of day.
- **Test:** `FeedDecoderTest.acceptsAMidnightBatchOfARunningFeed` and `nullColumnDoesNotMakeEachBatchASample`.
