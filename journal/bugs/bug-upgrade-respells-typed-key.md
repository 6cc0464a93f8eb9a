# `--type` of a value respelled the key that shares its column

- **Found by:** a tester, a model.
- **Symptom:** An unchanged command stored `A:700.0` beside `A:700`.
- **Cause:** The fix of float keys applied every declared type to key parts.
- **Fix:** A column that is also a value keeps its spelling.
- **Test:** `CellTypeImportTest.typeOfValueDoesNotRespellItsKey`.
- **Cost:** None.
