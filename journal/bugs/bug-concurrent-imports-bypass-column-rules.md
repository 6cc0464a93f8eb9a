# Concurrent imports round an id column, and split a column in two

- **Found by:** the imports tester, a model
- **Trigger:** two imports that add the same new columns run at once. One file has a 19-digit `order_id` and the other none; one spells `Close` and the other `close`.
- **Symptom:** both succeed, the first with `order_id: int64`. The dataset's column is `float64`, and 1234567890123456789 reads as 1.2345678901234568E18. `Close` and `close` are two columns, each null in the other's rows.
- **Cause:** Each import resolved names and types against the schema at its start, and the commit merged any two number types.
- **Fix:** `CommitImport` and `AppendBatch` carry the schema that was read. If it has changed and the dataset lacks one of the new columns, the commit is a conflict, and the gateway reads the rows again. Native floats that are all integers no longer widen an `int64` column, because `feed send` chooses its types before it sends.
- **Test:** `ImportIT.resolvesColumnsAgainAfterConcurrentImport`, `FeedIT.decodesBatchAgainAfterConcurrentSchemaChange` and `keepsIntegerColumnWhenNativeFloatsAreIntegers`.
- **Cost:** Concurrent imports that add different columns restart each other. Both commands have one more field.
