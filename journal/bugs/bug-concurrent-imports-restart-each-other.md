# Imports that revise the same records restarted each other until one failed

- **Found by:** a review of the known limits, by a model.
- **Symptom:** An import failed after 50 attempts, because another import committed during each.
- **Cause:** Nothing gave a restarted import precedence.
- **Fix:** After two conflicts an import takes the lock of `ImportLocks`, and later imports wait for it. Only imports that had already started can restart it. The other half of this limit, segments of late rows that are never merged, costs only [scan time](../late-rows.md), and is unchanged.
- **Test:** `RepeatedRowsIT.laterImportsWaitForAnImportThatTheyHaveRestarted`.
- **Cost:** One catalog query for each import. If the holder's gateway dies, the dataset's imports wait for its lease to expire.
