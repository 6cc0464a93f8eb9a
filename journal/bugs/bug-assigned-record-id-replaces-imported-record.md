# A feed's separate record got a stored record's id, and replaced it

- **Found by:** a tester, a model.
- **Symptom:** After an import with the ids 1 to 3, a row under `--repeats records` with their key and event time got the id 3.
- **Cause:** Assigned ids started at the dataset's row count, which users' ids can reach.
- **Fix:** Assigned ids come from [a reserved range](bug-import-assigns-users-next-record-id.md). The first fix assigned above the greatest id.
- **Test:** `FeedRepeatIT.assignsRecordIdsAboveThoseOfUsers`.
