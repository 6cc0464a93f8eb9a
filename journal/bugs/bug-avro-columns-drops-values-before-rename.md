# `--columns` with an Avro field's new name stored null for the records before its rename

- **Found by:** a tester, a model, on a cluster with a real broker, twice.
- **Symptom:** A topic has `px`, and later `price` with the alias `px`. A source with `--columns size,price` stored a null price for the old records, without an error or a note.
- **Cause:** Aliases were learned only from records that had been read, and the checkpoint did not remember that `px` was left out.
- **Fix:** A session whose options name an unseen field first learns the aliases of each partition's newest records, so the old records get their values. Listing the subject's versions in the registry was rejected: it needs further rights there, and the subject's name depends on the producer. The newest records cannot show a rename that has not happened yet, the middle of a chain of renames, or a later `--avro-schema`. For those the checkpoint keeps the omitted fields, and the source stops at the alias with both remedies. Reading the old records again was rejected, because without record ids it would store them twice.
- **Test:** `KafkaIT.readsTheRecordsBeforeARenameIntoTheSelectedNewName` and `AvroRecordTest.refusesALateAliasOfAFieldThatStoredRecordsHaveLeftOut`.
- **Cost:** Such a session starts with a second consumer, which reads up to 100 records of each partition. A checkpoint of 0.6.0 does not know what it has omitted.
