# Data rows of other shapes above the header were still dropped

- **Found by:** a tester, a model. Its script was lost, so the case was rebuilt from its name.
- **Symptom:** Rows were lost if they had a trailing delimiter, fewer fields, an empty last value or a time that starts with a word, or if `--header-rows` covered them.
- **Cause:** The check needed the header's exact field count, three cells and a time that starts with a digit.
- **Fix:** `HeaderFinder.checkTitle` refuses a row with a time in the event time column if it fits the header or has a number. A row with only a label and a time holds no value and is a common title, so it is skipped with a note.
- **Test:** `LayoutImportTest.refusesDataRowsOfAnyShapeAboveTheHeader` and `notesOnlyATitleThatCouldBeARowWithoutValues`.
- **Cost:** More title rows need `--column-names` and `--header-rows`.
