# A Kafka source does not check the names of nested fields

- **Found by:** the clients tester, a model
- **Trigger:** plain use. Records have `payload.cancelled`, and the source has `--deleted payload.canceled --columns payload.price`.
- **Symptom:** the cancellation is stored with `deleted=false`, and there is no error. UNSEEN FIELDS also lists the correct `payload.price`, which every record had, so it tells nothing.
- **Cause:** Only the top-level names of a record were collected.
- **Fix:** The decoder collects the paths in each object that an option's name leads into.
- **Test:** `KafkaRecordDecoderTest.checksSpellingOfNestedField`.
- **Cost:** None.
