# Valid text with U+FFFD was refused

- **Found by:** the imports tester, a model.
- **Symptom:** An export could not be imported again.
- **Cause:** Malformed bytes were detected by searching for U+FFFD.
- **Fix:** The decoder marks malformed bytes with half a surrogate pair, which valid bytes never give.
- **Test:** `CellTypeImportTest.everyFormatGivesTheSameValues`.
- **Cost:** None.
