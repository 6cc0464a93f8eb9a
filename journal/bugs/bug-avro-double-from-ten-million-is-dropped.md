# Avro doubles from 10,000,000 on were dropped from an int64 column

- **Found by:** a tester (a model), on clients and connectors.
- **Symptom:** With `--skip-invalid`, the volumes 12345678 and 25000000 were counted as invalid.
- **Cause:** The JSON text had an exponent, which an integer column refuses as a spreadsheet's rounding.
- **Fix:** Avro values keep their declared types (`MessageReader`), and take the conversions of Parquet. See [the design](../kafka-typed-avro.md).
- **Test:** The case `volume` of `DeclaredTypeTest`.
- **Cost:** None.
