# An equal row was refused once an assigned id shared its event time

- **Found by:** a tester of the fixes, a model.
- **Symptom:** A cumulative file under `--repeats revisions` was refused for an unchanged row.
- **Cause:** A regression of [the reserved range](bug-import-assigns-users-next-record-id.md): the row was compared with the numbered record, not with record 0.
- **Fix:** Record 0 comes first.
- **Test:** `RepeatRulesTest.skipsAnEqualRevisionBesideAnAssignedId`.
