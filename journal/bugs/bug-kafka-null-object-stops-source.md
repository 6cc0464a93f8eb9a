# A null object stopped a Kafka source

- **Found by:** the tester of revisions, a model.
- **Symptom:** `{"quote": null}`, alone in its poll, counted as omitting `quote.bid`.
- **Cause:** No record of the poll had that path.
- **Fix:** That of [the renamed field](bug-kafka-omitted-renamed-field-erases-value.md).
- **Test:** `KafkaRecordDecoderTest.nullObjectStatesItsFields`.
- **Cost:** None.
