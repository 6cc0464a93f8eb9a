# Record ids, periods and 128-bit integers of data frames were misread

- **Found by:** the imports tester, a model, as a lead.
- **Symptom:** Consecutive record ids in a pandas index became 0, a period its ordinal, and a Polars `Int128` a string of bytes.
- **Cause:** Their meaning is only in the file's metadata.
- **Fix:** `FrameMetadata` refuses them.
- **Test:** `CellTypeImportTest.refusesRecordIdsThatAreOnlyMetadata` and `refusesATypeWhoseStorageIsNotItsValue`.
- **Cost:** Such columns must be converted or left out.
