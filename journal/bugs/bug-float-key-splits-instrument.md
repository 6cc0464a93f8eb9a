# A float id gave an instrument a second key

- **Found by:** the journal or the manual; reproduced by the known tester, a model.
- **Symptom:** The keys were `700` and `700.0`.
- **Cause:** Floats were spelled as Java doubles, with only a note.
- **Fix:** `ValueConverter.spellKeyPart` refuses a float, decimal or timestamp key column until `--type` chooses its spelling. No stored key is respelled, and the former spelling remains a choice.
- **Test:** `CellTypeImportTest.onlyDeclaredTypeSpellsFloatOrTimestampKey`.
- **Cost:** Imports with such a key need `--type`.
