# Deliveries were refused over rows that 0.4.0 had deferred

- **Found by:** a tester of revisions, a model.
- **Symptom:** An overlapping delivery was refused. A correction was refused too, and the suggested `--backfill` stored it as the older version.
- **Cause:** A regression: the deferred time was taken for the known time in the file, which 0.4.0 did not keep.
- **Fix:** Repeats of such rows match by value. The order of an earlier correction cannot be known, so it is still refused, with the remedy of a later known time.
- **Test:** `RepeatRulesTest.matchesVersionsWithoutSourceTimesByTheirValues`.
- **Cost:** That refusal, until deliveries pass the time of the last import by 0.4.0.
