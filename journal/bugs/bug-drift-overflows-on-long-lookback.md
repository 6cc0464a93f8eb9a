# `results drift` overflows for a lookback of centuries

- **Found by:** a tester of the fixes, a model.
- **Symptom:** The drift of a sum over 99,000 daily bars failed with `INTERNAL`.
- **Cause:** [The fix for first releases](bug-drift-misses-revision-under-first-release.md) added the whole lookback to the delay.
- **Fix:** The delay counts from no earlier than the inputs' first event time.
- **Test:** `ProvenanceIT.measuresDriftOfALookbackOfCenturies`.
