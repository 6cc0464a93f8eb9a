# An undone revert kept an older specification of 0.6.0

- **Found by:** a tester, a model, in the unreleased change to [one specification for each file](../one-specification-for-each-file.md).
- **Symptom:** The next delivery was read in the earlier zone.
- **Cause:** Recording a layout moved the old version to the end of the list.
- **Fix:** The layout is stored as a new version, which belongs to the import that supplied it.
- **Test:** `SourceSpecIT.revertDropsTheLayoutThatASpecificationOfAnEarlierReleaseHasRecorded`.
- **Cost:** Layouts are recorded for such specifications only after `cluster upgrade`.
