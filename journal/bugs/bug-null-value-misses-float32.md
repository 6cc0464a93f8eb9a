# `--null-value` did not match in a float32 column

- **Found by:** the imports tester, a model.
- **Symptom:** The marker -99.99 was stored as -99.98999786376953.
- **Cause:** The widened float was compared with the flag as a double.
- **Fix:** A typed column keeps its floats' width, and the flag is rounded to it.
- **Test:** `CellTypeImportTest.everyFormatGivesTheSameValues`.
- **Cost:** None.
