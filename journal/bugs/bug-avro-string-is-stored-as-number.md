# An Avro string became a float64 column

- **Found by:** a tester (a model), in a code review.
- **Symptom:** A `string` field whose first value was `594918104` got a `float64` column. Later CUSIPs stopped the source, or `--skip-invalid` dropped them.
- **Cause:** Records were turned into JSON text, whose types were then guessed from one record.
- **Fix:** Avro values keep their declared types (`MessageReader`), and take the conversions of Parquet. See [the design](../kafka-typed-avro.md). A record that fits its schema but not an existing column now stops the source, and is not skipped.
- **Test:** `DeclaredTypeTest` and `AvroRecordTest.doesNotLetAValidRecordBeSkippedForTheTypeOfItsColumn`.
- **Cost:** A new column of an `int` or `long` is `int64`, and no longer `float64`.
