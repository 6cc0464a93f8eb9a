# A new time flag was not stored if its file contradicted a stored flag

- **Found by:** a tester, a model, in the unreleased change to [one specification for each file](../one-specification-for-each-file.md).
- **Symptom:** After a vendor moved to UTF-8 and UTC, its next ASCII file was read in the old zone.
- **Cause:** The test for a second source took the refusal of this one file for a refusal of all like it.
- **Fix:** That test compares only the columns.
- **Test:** `SourceSpecIT.storesANewTimeFlagOfAFileThatContradictsAStoredFlag`.
- **Cost:** None.
