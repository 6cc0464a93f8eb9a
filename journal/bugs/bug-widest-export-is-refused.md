# An export with over 4,091 value columns could not be imported

- **Found by:** the imports tester, a model, as a lead.
- **Symptom:** "the file has more than 4096 columns".
- **Cause:** A file had the same limit as a dataset's value columns.
- **Fix:** The limit includes the five columns that an export adds.
- **Test:** `LayoutImportTest.readsTheExportOfTheWidestDataset`.
- **Cost:** None.
