# A drain or surplus deletion counted corrupt copies

- **Found by:** a tester, a model.
- **Symptom:** By reading, a store could give up the last intact copy. A unit test confirmed it.
- **Cause:** `FindBlobs` answers from the index.
- **Fix:** Before a store gives up a copy, the holders read theirs with `VerifyBlobs`.
- **Test:** `CopySafetyTest.drainReplacesCorruptCopiesBeforeItEnds`.
- **Cost:** A drain or rebalancing reads each moved blob three more times.
