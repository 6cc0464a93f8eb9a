# A refused sweep left runs without versions

- **Found by:** the access tester, a model, by reading.
- **Symptom:** A sweep that filled a shard got `QUOTA_EXCEEDED`, but its earlier runs went on, and had no version numbers.
- **Cause:** Versions were registered only after all runs had started.
- **Fix:** The started runs get their versions, and the error says how many they are.
- **Test:** `FlowVersionIT.sweepThatFillsTheShardsReportsAndRegistersItsStartedRuns`.
- **Cost:** None.
