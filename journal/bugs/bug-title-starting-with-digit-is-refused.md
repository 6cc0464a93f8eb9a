# A title that starts with a digit was refused as data

- **Found by:** the tester of the import fixes, a model.
- **Symptom:** `10-Year Treasury yields,percent,,` refused its file.
- **Cause:** Any cell that starts with a digit counted as a time.
- **Fix:** It must start like a whole date, or resemble the first data row's time.
- **Test:** `LayoutImportTest.notesOnlyATitleThatCouldBeARowWithoutValues`.
- **Cost:** None.
