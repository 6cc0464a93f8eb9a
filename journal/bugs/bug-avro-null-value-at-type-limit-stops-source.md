# An Avro null marker at a type's limit stopped its source

- **Found by:** a tester (a model), on clients and connectors. It was never released in this form.
- **Symptom:** A `double` of 2147483647 was refused as a type's limit, although `--null-value` named it.
- **Cause:** The first fix of `avro-null-value-is-stored-as-number` matched markers only after the checks.
- **Fix:** Typed values take Parquet's conversions, which match markers first.
- **Test:** `AvroRecordTest.matchesNullValuesBeforeTheLimitsOfTypes`.
- **Cost:** None.
