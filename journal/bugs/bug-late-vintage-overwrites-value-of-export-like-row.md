# A late vintage replaced a value that a row with an export's columns stated

- **Found by:** a developer, a model, while fixing a related bug.
- **Symptom:** As in the [earlier case](bug-late-vintage-overwrites-value-of-skipped-row.md), if the complete row's file had all five default columns, or the row was behind the sealed frontier and the vintage was a backfill.
- **Cause:** The row was skipped without a trace. Storing it was tried, and `ImportOrderTest` then failed, because importing an export must add nothing.
- **Fix:** The row is still skipped, but `RepeatedCopies` records its revision in a registry entry. An export does not say which of its values were copied, so a late vintage that would change one is refused, with a remedy for each reading.
- **Test:** `RepeatRulesTest.refusesALateVintageBeforeACopyThatASkippedRowRepeated` and `RepeatedRowsIT.remembersThatAnExportRepeatedACopiedValueUntilARevert`.
- **Cost:** After a real export has been imported, such a vintage needs a remedy too. Beyond 1,024 repeated revisions, that holds for all revisions that the dataset then has. The entry is not part of a commit, so a vintage that is imported at the same moment can miss it, and then treats the row as an export's.
