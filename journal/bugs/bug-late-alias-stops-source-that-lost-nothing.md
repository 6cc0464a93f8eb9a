# A late alias stopped a Kafka source that had lost nothing

- **Found by:** a tester, a model.
- **Symptom:** A source with `--columns price,venue` had stored every `price`, but no `venue`. It stopped when the omitted `px` became an alias of `price`. No release had this bug.
- **Cause:** The checkpoint had the omitted fields, but not which selected field their records lacked.
- **Fix:** `omitted_fields` is kept by the absent field, and only that field's aliases are checked.
- **Test:** `AvroRecordTest.acceptsALateAliasOfAFieldThatAllStoredRecordsHave`.
- **Cost:** The checkpoint lists an omitted field once for each absent one.
