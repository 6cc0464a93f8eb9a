# A semicolon feed stopped at a block with 99 and 101.125

- **Found by:** the tester of the import fixes, a model.
- **Symptom:** The feed ended, depending on where its pipe split the rows.
- **Cause:** The check of ambiguous points in existing columns ran on every block.
- **Fix:** For a feed it runs only on a whole file of `feed send`.
- **Test:** `FeedDecoderTest.onlyAWholeFileIsCheckedForAmbiguousPointsInKnownColumns`.
- **Cost:** None.
