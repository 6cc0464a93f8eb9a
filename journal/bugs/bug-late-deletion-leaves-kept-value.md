# A late deletion left its value in the next version

- **Found by:** the tester of revisions, a model.
- **Symptom:** Under `--missing-columns keep`, a later revision still had the value of the cancelled record.
- **Cause:** `RevisionChain` restated nothing after a deletion.
- **Fix:** For later revisions, a deletion counts as a row of nulls.
- **Test:** `RepeatRulesTest.lateDeletionClearsTheValuesThatLaterRevisionsKept`.
- **Cost:** Such a deletion needs `--missing-columns`.
