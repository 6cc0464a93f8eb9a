# An overlapping file that adds a column stores its rows twice

- **Found by:** the imports tester, a model.
- **Symptom:** Under `--repeats records --overlap skip`, the overlapping rows of a wider file were stored again.
- **Cause:** The comparison ignored the columns that the new file omitted, but not those that the stored rows had omitted.
- **Fix:** `VersionMatcher` compares the common columns, if there is one. A note says that the skipped rows had further values.
- **Test:** `RepeatRulesTest.findsTheOverlapOfAFileThatAddsAColumn`.
- **Cost:** Without `--overlap`, such a file is now refused. So is one that [fills a null of 0.4.0](bug-upgrade-misorders-correction-of-deferred-row.md).
