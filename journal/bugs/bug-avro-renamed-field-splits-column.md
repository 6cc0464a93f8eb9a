# A renamed Avro field ended its column

- **Found by:** a tester (a model), trying scenarios from public bug reports.
- **Symptom:** After `price` became `trade_price` with an alias, `price` was null and flows kept its last value.
- **Cause:** Aliases were ignored.
- **Fix:** `AvroFields` reads a field under the name that the dataset or the options know, among those that aliases connect. The checkpoint keeps the aliases, so a record of an older schema also finds the newer column after a restart.
- **Test:** The first three tests of `AvroRecordTest`.
- **Cost:** A dataset that already has both columns keeps both. A rename without an alias still starts a new column.
