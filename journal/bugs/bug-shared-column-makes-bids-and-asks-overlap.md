# `--overlap skip` dropped asks that shared a venue with bids

- **Found by:** a tester, a model, as a lead.
- **Symptom:** Under `--repeats records`, a row with `venue` and `ask` was skipped as a repeat of one with `venue` and `bid`.
- **Cause:** The fix for added columns compared only the common columns.
- **Fix:** Added columns are ignored only if the new row has all of the earlier row's columns.
- **Test:** `RepeatRulesTest.findsNoOverlapBetweenRecordsThatEachHaveTheirOwnColumn`.
- **Cost:** As in 0.4.0, an overlapping file that both adds and drops a column is stored again.
