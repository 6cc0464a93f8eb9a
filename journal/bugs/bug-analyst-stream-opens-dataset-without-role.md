# An analyst's stream opened a dataset, which the analyst could not close

- **Found by:** a tester, a model.
- **Symptom:** `dataset close` gave the owner 403, so later deliveries stayed visible only from their import.
- **Cause:** A stream opens its datasets for any writer, but closing needed the permission `FEED`.
- **Fix:** Closing needs `IMPORT`, as a revert does, which can already close a dataset and stop its streams. Refusing the stream was rejected, because release 0.6.0 documents it.
- **Test:** `IndirectAccessIT.analystClosesTheDatasetThatAnOwnStreamOpened`.
