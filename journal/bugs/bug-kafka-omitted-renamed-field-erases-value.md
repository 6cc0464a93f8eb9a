# A Kafka revision that omitted a renamed field erased its value

- **Found by:** the tester of revisions, a model.
- **Symptom:** The field `symbol`, stored as `symbol_value`, became null.
- **Cause:** The decoder added a null for each absent field, and then marked it as omitted by the field's name, not the column's.
- **Fix:** The JSON reader adds absent fields as columns that no row has, so no null is invented.
- **Test:** `KafkaRecordDecoderTest.recordsTheOmissionOfARenamedField`.
- **Cost:** None.
