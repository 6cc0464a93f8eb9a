# A date in a key was spelled differently in CSV and Parquet

- **Found by:** the imports tester, a model.
- **Symptom:** A correction became another instrument.
- **Cause:** A timestamp's ISO text was the key part.
- **Fix:** `ValueConverter.spellKeyPart` refuses a float, decimal or timestamp key column until `--type` chooses its spelling. No stored key is respelled, and the former spelling remains a choice.
- **Test:** `CellTypeImportTest.onlyDeclaredTypeSpellsFloatOrTimestampKey`.
- **Cost:** Imports with such a key need `--type` or a date column.
