# A null marker made a JSON text column numeric

- **Found by:** a tester of the fixes, a model.
- **Symptom:** A column with only `--null-value` markers in its first file became float64, and a later file's text was refused. Release 0.4.0 accepted both.
- **Cause:** [A marker no longer decided a type](bug-kafka-null-marker-makes-string-column.md), and an import gives a column without values the type float64.
- **Fix:** An import postpones such a column until its first value, as feeds do, with a note. Its rows record that they stated a null, so later checks see no omitted column.
- **Test:** `CellTypeImportTest.nullMarkersLeaveTheTypeToTheFirstValue`.
- **Cost:** Until then, a flow cannot name the column unless the import has its `--type`. In 0.4.0 it was a string column at once.
