# Flows over one dataset were taken for stale inputs

- **Found by:** a tester, a model.
- **Symptom:** A reader of two such flows was refused with `BEYOND_FRONTIER`, and no remedy applied.
- **Cause:** A flow input's frontier depends on its window and delay.
- **Fix:** The refusal of a chain needs source datasets with different frontiers.
- **Test:** `RunDefaultsIT.flowsOverOneDatasetDoNotCutEachOtherShort`.
- **Cost:** None.
