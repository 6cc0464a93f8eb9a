# With `--skip-invalid`, a forgotten option drops the whole topic

- **Found by:** a tester of Kafka sources, a model.
- **Symptom:** Without `--time-unit`, `--timezone` or `--key`, or with a wrong `--type`, all 100 records were skipped, and the corrected source stored none.
- **Cause:** [The earlier fix](bug-kafka-skip-invalid-drops-topic-on-option-error.md) told a wrong option from a bad record by its error, which one record often cannot show.
- **Fix:** A position that passes skipped records holds only for the options that skipped them, until a row is stored. A corrected source starts after its last stored row.
- **Test:** `KafkaIT.readsSkippedRecordsAgainWithCorrectedOptions`.
- **Cost:** The `kafka-position` entry gains `options`.
