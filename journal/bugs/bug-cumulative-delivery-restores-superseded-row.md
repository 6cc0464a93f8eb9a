# A cumulative file undoes a correction that it contains, if a stream reads the dataset

- **Found by:** the live tester, a model.
- **Symptom:** Under a stream, a cumulative file made a superseded row visible again.
- **Cause:** The repeat of the deferred row was stored again, while the repeat of its correction was skipped.
- **Fix:** Rows are matched by the known times of their files, so both repeats are skipped. `History.finalizeVersions` stores a matched row again only if it supersedes a new deferred one.
- **Test:** `RepeatRulesTest.skipsTheRepeatsOfDeferredRows` and `storesACorrectionAgainAfterALateRowThatItSupersedes`.
- **Cost:** None measured.
