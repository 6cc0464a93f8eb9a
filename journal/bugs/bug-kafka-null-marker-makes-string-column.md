# A null marker in the first record made a numeric column a string column

- **Found by:** a tester, a model.
- **Symptom:** With `--null-value=-`, a first `"bid": "-"` was stored as null, and later prices as strings.
- **Cause:** Any quoted cell counted as evidence of a string column.
- **Fix:** A `--null-value` decides no type. Without that flag, `""` and `"N/A"` still do, because they are stored as strings.
- **Test:** `KafkaRecordDecoderTest.nullMarkerDecidesNoType`.
