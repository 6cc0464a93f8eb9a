# A revision that omits a column hides that column's value from a delivery imported later

- **Found by:** the imports tester, a model.
- **Symptom:** A volume corrected on January 3 was undone by a price correction of January 4 that had been imported first.
- **Cause:** A stored version did not record which columns it had omitted, and only imported versions were compared with their predecessors.
- **Fix:** Segments record the columns of each source in `__source_columns__`. `RevisionChain` refuses a new predecessor whose value a stored revision would hide. With `--missing-columns keep`, it stores that revision again with the value.
- **Test:** `RepeatRulesTest.refusesARowThatAStoredPartialRevisionWouldHide`, `ImportOrderTest` and `RepeatedRowsIT.compactionAndRevertKeepWhichColumnsARowOmitted`.
- **Cost:** The history shows such a revision twice. Rows of 0.4.0 have [their own rules](bug-upgrade-misorders-correction-of-deferred-row.md).
