# A reverted import of an export still got a late vintage refused

- **Found by:** a tester, a model, in the unreleased [record of repeated copies](bug-late-vintage-overwrites-value-of-export-like-row.md).
- **Symptom:** After `dataset revert --to empty` and a new import of the files, a vintage was refused because of a row that only the old generation had skipped.
- **Cause:** The record belonged to the dataset's name.
- **Fix:** Each import's mark has its generation and row count, and applies only while the catalog retains those rows. So undoing a revert restores it. Dropping all marks at a revert was rejected, because the target can follow the skipped row.
- **Test:** `RepeatedRowsIT.remembersThatAnExportRepeatedACopiedValueUntilARevert`.
- **Cost:** An import without new rows changes no snapshot, so its mark outlasts a revert to the state in which it was made. Before feature level 0.7, a mark outlasts every revert.
