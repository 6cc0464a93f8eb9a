# A correction that is undone at the same known time stays visible

- **Found by:** the imports tester, a model.
- **Symptom:** Of the tied rows 100, 999, 100, the last was skipped and 999 stayed visible.
- **Cause:** One stored version could match any number of rows.
- **Fix:** Matches are counted. A surplus row is skipped only if it equals the visible version.
- **Test:** `RepeatRulesTest.storesATiedRowThatUndoesACorrection`.
- **Cost:** None measured.
