# An export that was saved with an index was shifted again

- **Found by:** a tester, a model, in the unreleased change to [one specification for each file](../one-specification-for-each-file.md).
- **Symptom:** A corrected row replaced the next bar.
- **Cause:** An export was recognized only by its first five columns. Any other file with `known_time` counted as the source's correction.
- **Fix:** The five columns may follow others. A file with the default columns that a specification reads only as a correction is refused if the flags would change an export.
- **Test:** `SourceSpecIT.readsAnExportThatADataFrameSavedWithItsIndexAsItIs` and `readsACorrectionWithAColumnOfKnownTimesByTheOtherFlags`.
- **Cost:** Such a correction needs `--spec`.
