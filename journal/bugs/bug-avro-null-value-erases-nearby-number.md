# A --null-value erased a nearby Avro number

- **Found by:** a tester (a model), on clients and connectors. It was never released.
- **Symptom:** With `--null-value 99999999`, a `double` of 100000000 became null.
- **Cause:** The first fix of `avro-null-value-is-stored-as-number` matched each marker's float32 rounding in every float64 column, because the declared type was already lost.
- **Fix:** That fix is deleted. Only a `float` matches the rounded marker, as in Parquet.
- **Test:** The case `close` of `DeclaredTypeTest`.
- **Cost:** None.
