# One invalid record stops a `--skip-invalid` source, without its offset

- **Found by:** the clients tester, a model
- **Trigger:** one bad record: it lacks the `record_id` field that the others have (no `--record-id` flag, no repeats), or it has `"deleted": true` under `--repeats records`.
- **Symptom:** the source stops for good with 10 of 20 valid records stored and SKIPPED 0. The error names no partition or offset, and `kafka resume` applies only to lost records.
- **Cause:** Rows were numbered in the commit, outside the code that bisects and skips.
- **Fix:** `KafkaRowChecks` checks the rows before the commit. A catalog failure still ends the session, and skips nothing.
- **Test:** `KafkaIT.skipsRecordWithoutRecordId` and `skipsDeletionOfUnnumberedRecord`.
- **Cost:** None.
