# An export after another file was shifted again

- **Found by:** a tester, a model.
- **Symptom:** Each unsealed bar was stored a second time, a minute later.
- **Cause:** The import's first file selected the specification for all, even if it was skipped.
- **Fix:** The first new file selects it, and each other new file must get the same reading.
- **Test:** `SourceSpecIT.readsEachFileOfAnImportAsItWouldBeReadAlone`.
- **Cost:** Each new file's header is read once more.
