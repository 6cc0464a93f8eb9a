# JSON lines with varying fields stored their names in each row

- **Found by:** the tester of revisions, a model.
- **Symptom:** Such data took about 8 times the space of 0.4.0.
- **Cause:** `__source_columns__` had a list of names for each distinct set of fields.
- **Fix:** A cell can list only the fields that were stated as null, since a value shows that its field was there. Each chunk takes the form with fewer distinct cells.
- **Test:** `RepeatRulesTest.storesNoFieldNamesForSparseJsonLines`. `keptValueOfASparseJsonLineStaysAnOmission` guards the new form.
- **Cost:** Rows with kept values, and lines that vary in both their omitted and their null fields, still store lists.
