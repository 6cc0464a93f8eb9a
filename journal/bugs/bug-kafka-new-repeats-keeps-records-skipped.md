# A Kafka source with a new `--repeats` did not read its skipped records again

- **Found by:** a tester, a model.
- **Symptom:** A record without an id stayed skipped after the source was added again with `--repeats records`.
- **Cause:** The stored position named only the source's read options.
- **Fix:** It names `repeats` too.
- **Test:** `KafkaIT.readsSkippedRecordsAgainWithRepeats`.
