# A CSV export with strings of digits and commas was refused

- **Found by:** the imports tester, a model.
- **Symptom:** `12,37` was not a number.
- **Cause:** A quoted cell with the delimiter never counted as a string.
- **Fix:** If a column is all quoted and one cell needs no quotes, all are strings. A column in which every cell has a comma remains ambiguous, and its refusal names `--type COLUMN=string`.
- **Test:** `CellTypeImportTest.quotedColumnWithDelimitersIsText`.
- **Cost:** None.
