# An import of revisions erases a value that a feed stored during it

- **Found by:** the manual; reproduced by the known tester, a model.
- **Symptom:** An import without `size` erased the size that a feed appended while it ran.
- **Cause:** An import of revisions into a live dataset committed without a condition, so that late feed rows could not starve it. That also let it pass concurrent imports.
- **Fix:** Every import states the row count that it checked. The catalog refuses it after another import, or after a feed batch in its event times unless it has every column. The importer restarts only if a new row can have one of its keys and event times.
- **Test:** `RepeatedRowsIT.refusesAPartialRevisionOfARowThatAFeedAppendedDuringTheImport` and `refusesATieWithAConcurrentImportIntoALiveDataset`.
- **Cost:** An import with omitted columns can fail with `SEQUENCE_CONFLICT` while a feed keeps revising the same records. An import into a live dataset holds an 8 MiB filter.
