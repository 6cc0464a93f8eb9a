# A Kafka source takes `id` for a misspelled `bid`

- **Found by:** a tester of the fixes, a model.
- **Symptom:** With `--columns price,bid,ask`, a source stopped at its first trade, which had a field `id` and no `bid`.
- **Cause:** [The check of short names](bug-kafka-guards-have-gaps.md) allowed any edit in a name of 3 letters.
- **Fix:** Such a name must also have the same initial.
- **Test:** `KafkaRecordDecoderTest.checksSpellingOfShortNames`.
