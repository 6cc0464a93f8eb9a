# A quarter in a later import revised its last month

- **Found by:** a developer, a model, while fixing a related bug.
- **Symptom:** With `--period end --repeats revisions`, `2024-Q1` replaced the stored `2024-03`.
- **Cause:** The [check of period lengths](bug-quarter-total-revises-its-last-month.md) compared only the rows of one import, and a stored row had only a date.
- **Fix:** Each row records its length among the names of its source's columns, and an import or feed refuses to revise a record of another length. A registry of lengths by key was rejected, because it would need code for reverts. A new segment column would need code in every reader, and a feature level. Rows of earlier releases have no length, and are not compared.
- **Test:** `MisreadTest.refusesAPeriodThatWouldReviseAStoredOneOfAnotherLength` and `RepeatedRowsIT.refusesAFedOrImportedQuarterThatWouldReviseAFedMonth`.
- **Cost:** An import with `--period` takes the path of files that omit columns. A feed batch of periods reads the segments in its range of event times.
