# `2.055` in a later semicolon file was read as a fraction

- **Found by:** the imports tester, a model, as a lead.
- **Symptom:** A value that meant 2,055 was stored as 2.055, without a note.
- **Cause:** `AmbiguousPoints` checked only new columns.
- **Fix:** It checks every column that has no `--type` and holds no strings.
- **Test:** `TextImportTest.refusesAmbiguousPointsInALaterSemicolonFile`.
- **Cost:** A later file with only integers and three-digit fractions in a column needs `--thousands-separator`.
