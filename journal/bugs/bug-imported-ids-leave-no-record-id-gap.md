# Imported ids below the row count left no gap

- **Found by:** a tester of the fixes, a model.
- **Symptom:** After an import without ids and one with the ids 1 to 3, a late feed row got 4. The user's own record 4 then replaced it.
- **Cause:** `SegmentCommits` took every import into a dataset under `records` for one that the cluster had numbered.
- **Fix:** [A reserved range](bug-import-assigns-users-next-record-id.md) replaces the gap.
- **Test:** `FeedRepeatIT.assignsNoRecordIdThatAUserSendsLater`.
