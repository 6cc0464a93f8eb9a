# An Avro decimal for a string column was dropped

- **Found by:** a tester (a model), on the fixes of Kafka sources. It was never released.
- **Symptom:** After an upgrade, a source with `--type id=string` for a `NUMBER(38)` skipped every record.
- **Cause:** The typed path took Parquet's refusal of whole floats and decimals in a string column. Its remedy, to write the file again, does not exist for a topic.
- **Fix:** A number for a string column has the spelling of JSON, as in 0.6.0, and so has one inside an array or object. A decimal integer beyond `int64` starts a string column.
- **Test:** `AvroRecordTest.spellsNumbersForAStringColumn`.
- **Cost:** None.
