# A user's next record id replaced a record with an assigned id

- **Found by:** a tester, a model.
- **Symptom:** After the ids 1001 to 1003, a row without an id got 1004, and the user's next record revised it.
- **Cause:** A regression of [assigning above the greatest id](bug-assigned-record-id-replaces-imported-record.md).
- **Fix:** Assigned ids start 2^52 above the users' ids.
- **Test:** `FeedRepeatIT.assignsRecordIdsAboveThoseOfUsers`.
