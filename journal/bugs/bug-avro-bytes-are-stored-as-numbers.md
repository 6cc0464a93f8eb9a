# Avro bytes became numbers

- **Found by:** a tester (a model), trying scenarios from public bug reports.
- **Symptom:** The bytes of the prices 100.80 and 102.08 were stored as 2760 and 27.
- **Cause:** Their hexadecimal text was parsed like any JSON string. Making new columns strings was not enough: a `float64` column of imported history still parsed it.
- **Fix:** `AvroFields.checkBinaryFields` stops the source at bytes for a column, record id or event time that is not text. A `big-decimal` is now read as a decimal.
- **Test:** `AvroRecordTest.storesBytesOnlyAsText`.
- **Cost:** `--type` no longer makes bytes a number.
