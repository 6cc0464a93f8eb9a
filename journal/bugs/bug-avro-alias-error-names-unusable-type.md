# The remedy for a renamed nested record named no column

- **Found by:** a tester, a model, in the fix of [divided columns](bug-avro-alias-splits-suffixed-column.md).
- **Symptom:** The error advised `--type top`, which was refused, because the column is `top.bid`.
- **Cause:** It printed the path of the renamed record.
- **Fix:** It names the first selected column inside that record.
- **Test:** `AvroRecordTest.errorOfARenamedRecordNamesAColumnInsideIt`.
- **Cost:** None.
