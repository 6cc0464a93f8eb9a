# Of concatenated Arrow files, only the first was imported

- **Found by:** the imports tester, a model.
- **Symptom:** Half of the rows were missing, without a note.
- **Cause:** The last footer's offsets led into the first file.
- **Fix:** A file is refused if bytes lie between its last block and its footer.
- **Test:** `CellTypeImportTest.refusesConcatenatedArrowFiles`.
- **Cost:** None.
