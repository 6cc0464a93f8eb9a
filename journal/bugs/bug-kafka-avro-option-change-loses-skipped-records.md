# Correcting the Avro settings did not reread skipped records

- **Found by:** a tester (a model), on clients and connectors.
- **Symptom:** A source that was added again with `--schema-registry` continued after the records that it had skipped for lack of it.
- **Cause:** The position stored only the read options and `--repeats` for that comparison.
- **Fix:** It also stores a hash of the registry and the schema.
- **Test:** `KafkaIT.readsSkippedRecordsAgainWithAnotherAvroSchema`.
- **Cost:** None.
