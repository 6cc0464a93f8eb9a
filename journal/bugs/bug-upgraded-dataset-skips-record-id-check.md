# A revision without an id missed a record that 0.4.0 had stored

- **Found by:** a tester of revisions, a model.
- **Symptom:** A feed added the revision beside its record.
- **Cause:** The catalog took a dataset without a mark for one without record ids.
- **Fix:** Only a dataset that was tracked from its first row counts as having none.
- **Test:** `RecordIdTrackingTest`.
- **Cost:** In a dataset of an earlier release, late feed rows without ids read stored segments.
