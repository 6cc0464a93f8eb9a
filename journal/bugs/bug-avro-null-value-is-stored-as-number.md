# A --null-value did not match an Avro number

- **Found by:** a tester (a model), on clients and connectors.
- **Symptom:** -999 in a `double` and -99.99 in a `float` were stored as prices.
- **Cause:** Markers were matched by their spelling in the JSON text.
- **Fix:** Avro values keep their declared types (`MessageReader`), and take the conversions of Parquet. See [the design](../kafka-typed-avro.md).
- **Test:** The cases `price`, `ratio` and `decimal` of `DeclaredTypeTest`.
- **Cost:** None.
