# A correction got the key of its file's name

- **Found by:** a tester, a model, in the unreleased change to [one specification for each file](../one-specification-for-each-file.md).
- **Symptom:** Rows with a column `symbol` were stored under the key `corrections`.
- **Cause:** A stored `--key-from-filename` was questioned only in a file with all the default columns.
- **Fix:** A column `symbol` that the source never had must agree with the file's name in the first chunk, unless the import has `--spec`.
- **Test:** `SourceSpecIT.refusesANewSymbolColumnThatContradictsTheFilesName`.
- **Cost:** None.
