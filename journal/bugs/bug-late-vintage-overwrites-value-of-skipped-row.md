# A late older vintage replaced a value that a skipped row stated

- **Found by:** a tester, a model.
- **Symptom:** A volume that the newest version stated as 500 became 700.
- **Cause:** The complete row was skipped as equal to a revision that had only copied that value, so nothing recorded that the source had stated it.
- **Fix:** Such a row is stored. It is still skipped behind the sealed frontier, and in a file with the five default columns, because importing an export must add nothing. Those cases have [their own fix](bug-late-vintage-overwrites-value-of-export-like-row.md).
- **Test:** `RepeatRulesTest.lateVintageDoesNotReplaceAValueThatARevisionStatesLater`.
- **Cost:** One more stored version for such a row.
