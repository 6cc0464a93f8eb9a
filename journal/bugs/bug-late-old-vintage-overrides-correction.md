# Under a stream, a late older vintage overrides a newer correction

- **Found by:** the manual; reproduced by the known tester, a model.
- **Symptom:** A vintage of 60 minutes ago, imported after the correction of 30 minutes ago, was published.
- **Cause:** A deferred row lost the known time of its file, so every delivery counted as the newest.
- **Fix:** Segments keep that time in `__source_known_time__`, and `RevisionChain` orders versions by it. It refuses a row that would hide a newer version with other values.
- **Test:** `RepeatRulesTest.refusesOnlyTheLateVintageThatWouldReplaceANewerValue`, and `ImportOrderTest`, which compares random import orders with a model.
- **Cost:** Such a row must be left out or backfilled. Rows that 0.4.0 deferred have only their deferred time, so a correction known before that time is refused too.
