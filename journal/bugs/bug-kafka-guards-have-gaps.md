# Four gaps in the checks of a Kafka source

- **Found by:** a tester of Kafka sources, a model.
- **Symptom:** A second `--name` on a still empty topic stored 10 records as 20. `--columns szie` stored every row without `size`. The column limit stopped a source without an offset. A record with a bare `NaN` was invalid, unlike a line of JSON Lines.
- **Cause:** The check of repeated topics read only committed batches. The spelling check allowed no edit in a name of 3 letters, and counted a swap as two. A refused commit did not name its record, and the first pass over a record had a stricter parser than the second.
- **Fix:** Registered sources count too. Swaps and names of 3 letters are checked, a refused commit names its first record, and both passes accept `NaN`. The column limit still stops a source with `--skip-invalid`, since it would drop every later record with a new field. Two names that are added at the same instant can still both pass.
- **Test:** `KafkaIT.refusesSecondNameBeforeTheFirstRecord` and `namesTheRecordThatExceedsTheColumnLimit`; `KafkaRecordDecoderTest.checksSpellingOfShortNames` and `acceptsNanAsJsonLinesDo`.
