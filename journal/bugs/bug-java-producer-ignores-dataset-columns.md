# The Java producer's int64 id is acknowledged and then rounded by a float64 column

- **Found by:** the clients tester, a model
- **Trigger:** plain use. Imported history with short order ids made the column float64. A Java producer appends a 19-digit id as `INT64`.
- **Symptom:** the append succeeds, and 1234567890123456789 is read back as 1234567890123456768.
- **Cause:** A native batch was decoded against an empty schema, and the commit merges any two number types.
- **Fix:** A native batch whose columns differ from the dataset's is converted as other formats are.
- **Test:** `FeedIT.refusesNativeIdentifierThatTheColumnWouldRound`.
- **Cost:** Such a batch is decoded twice.
