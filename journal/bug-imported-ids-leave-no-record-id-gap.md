# Imported ids below the row count leave no gap

Open.

- **Found by:** a tester of the fixes, a model.
- **Symptom:** After an import without ids and one with the ids 1 to 3, a late feed row got 4. The user's own record 4 then replaced it.
- **Cause:** `SegmentCommits` takes every import into a dataset under `records` for one that the cluster numbered.
- **Attempt:** [The gap](bug-next-user-id-replaces-assigned-record.md) misses this case. The commit would have to say whether the file had ids.
- **Test:** `known-bugs/imported-ids-leave-no-record-id-gap/repro.py`.
