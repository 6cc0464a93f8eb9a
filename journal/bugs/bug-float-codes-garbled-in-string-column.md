# Codes held as floats became `4.510301E7` in a string column

- **Found by:** the imports tester, a model.
- **Symptom:** A filter on the code dropped the day's rows.
- **Cause:** Floats became text through `Double.toString`.
- **Fix:** A string column refuses a whole float or decimal, whose spelling the file does not tell. NaN is null.
- **Test:** `CellTypeImportTest.wholeFloatDoesNotBecomeText`.
- **Cost:** Such a column must be written as strings or integers.
