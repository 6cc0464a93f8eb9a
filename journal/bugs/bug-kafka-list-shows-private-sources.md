# `kafka list` showed the sources of private datasets

- **Found by:** the access tester, a model.
- **Symptom:** Any reader saw their brokers, offsets and errors, which can quote values.
- **Cause:** The endpoint has no dataset in its path, so no guard applied.
- **Fix:** It omits the sources of datasets that the caller cannot read.
- **Test:** `KafkaIT.listsTheSourcesOfAPrivateDatasetOnlyToItsReaders`.
- **Cost:** None.
