# The guard against a stray record skipped chains

- **Found by:** the engine tester, a model.
- **Symptom:** A reader of a flow started ten years early.
- **Cause:** `RangeChecker` returned at once for a flow with an upstream.
- **Fix:** It checks the stored datasets behind the upstream flows.
- **Test:** `RunDefaultsIT.strayRecordDoesNotStartMillionsOfWindowsOfAReader`.
- **Cost:** None.
