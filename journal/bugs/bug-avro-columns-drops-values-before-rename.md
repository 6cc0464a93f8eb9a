# `--columns` with an Avro field's new name stores null for the records before its rename

Open. No fix has been tried.

- **Found by:** a tester, a model, on a cluster with a real broker, twice.
- **Symptom:** A topic has `px`, and later `price` with the alias `px`. A source with `--columns size,price` stores a null price for the old records, without an error or a note. With the old name, every value is stored.
- **Cause:** Aliases are learned only from records, and the checkpoint does not remember that `px` was left out.
- **Possible fix:** Stop at a new alias of a selected field that stored records lacked, or read those records again.
- **Test:** `AvroRecordTest.newNameInColumnsStillLosesTheValuesBeforeItsRename`, which expects the failure.
