# A user's next record id replaced a record with an assigned id

- **Found by:** a tester, a model.
- **Symptom:** After the ids 1001 to 1003, a row without an id got 1004, and the user's next record revised it.
- **Cause:** A regression of [assigning above the greatest id](bug-assigned-record-id-replaces-imported-record.md).
- **Fix:** Assigned ids come from [a reserved range](bug-import-assigns-users-next-record-id.md). The first fix, a gap of 2^52, missed imports.
- **Test:** `FeedRepeatIT.assignsRecordIdsAboveThoseOfUsers`.
