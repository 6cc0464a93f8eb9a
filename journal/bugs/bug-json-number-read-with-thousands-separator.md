# A JSON number was multiplied by 1,000

- **Found by:** the imports tester, a model.
- **Symptom:** With European number flags, 1.095 was stored as 1095.
- **Cause:** Number tokens became plain text, from which the separator was removed.
- **Fix:** A text column marks its JSON numbers, which are parsed without the options, as decimals are.
- **Test:** `CellTypeImportTest.jsonNumberIgnoresTheOptionsForSeparators`.
- **Cost:** None.
