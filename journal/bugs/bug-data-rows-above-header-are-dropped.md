# Data rows above the header are dropped as title rows, without a note

- **Found by:** the imports tester, a model.
- **Symptom:** A sorted CSV file lost the rows above its header.
- **Cause:** Every row before the header counted as a title.
- **Fix:** A row there with the header's field count and a value in the event time column is refused. Under a wider header, a row that ends after two cells still counts as a title.
- **Test:** `LayoutImportTest.refusesDataRowsAboveTheHeader`.
- **Cost:** A title row of that shape needs `--column-names` and `--header-rows`.
