# The newest alias stopped a Kafka source at its first record

- **Found by:** a tester, a model.
- **Symptom:** A topic had `px` and `price`, and later only `price` with the alias `px`. A new source with `--columns price` stopped at offset 0. No release had this bug.
- **Cause:** [Reading the newest aliases first](bug-avro-columns-drops-values-before-rename.md) applied them to the older schema, where `px` then collided with `price`.
- **Fix:** A former name is not renamed in a record that has the newer name itself. A field that takes the former name of a column still stops the source, as do two former names in one record, and aliases that form a cycle.
- **Test:** `AvroRecordTest.prefersTheSelectedNameToItsAliasInARecordWithBoth`.
- **Cost:** None.
