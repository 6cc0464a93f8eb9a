# A rounded assigned id revised another record

- **Found by:** a tester of the fixes, a model.
- **Symptom:** An id in 6 significant digits, as a spreadsheet writes it, passed through pandas and replaced the first record of its event time.
- **Cause:** A regression of [the reserved range](bug-import-assigns-users-next-record-id.md): the first assigned ids were round numbers.
- **Fix:** They have 7 significant digits, and their rounded forms are refused.
- **Test:** `RepeatRulesTest.refusesARoundedAssignedId`.
- **Cost:** After 400 million late feed rows, a dataset's ids round to other numbers, which are accepted.
