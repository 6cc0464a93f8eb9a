# No option let a Kafka source pass an ambiguous record id

- **Found by:** a tester of the fixes, a model.
- **Symptom:** A source stopped at a correction with the id 0 of an imported, numbered record.
- **Cause:** A regression of [the reserved range](bug-import-assigns-users-next-record-id.md): its remedy was another id, which a Kafka record cannot get.
- **Fix:** With `--repeats revisions`, a source revises that record, as 0.4.0 did. The error names this.
- **Test:** `KafkaIT.revisesANumberedRecordByItsIndexUnderRevisions`.
