# After an upgrade, a correction by a record's index added a record

- **Found by:** a tester of the fixes, a model.
- **Symptom:** Record 1 of 0.4.0 was corrected, and a third was imported without an id. Its correction with the id 2 became a fourth record.
- **Cause:** A regression of [the reserved range](bug-import-assigns-users-next-record-id.md): the new version of record 1 counted as a user's id, so the third record got no index.
- **Fix:** A further version of a counted index changes nothing. The ids of a 0.4.0 export that is copied into a new dataset still count as a user's.
- **Test:** `RepeatRulesTest.continuesTheNumberingAfterACorrection`.
