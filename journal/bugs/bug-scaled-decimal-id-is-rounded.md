# An id in a scaled decimal column was rounded

- **Found by:** the imports tester, a model.
- **Symptom:** A 19-digit id became a float64.
- **Cause:** `Identifiers` took any positive scale for a fraction.
- **Fix:** A fraction of zeros is none, in text too.
- **Test:** `CellTypeImportTest.everyFormatGivesTheSameValues`.
- **Cost:** None.
