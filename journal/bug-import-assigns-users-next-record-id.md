# An import assigns the user's next record id

Open.

- **Found by:** a tester of the fixes, a model.
- **Symptom:** After a record with the id 1003, a row without an id at the same key and event time got 1004 under `--repeats records`. The user's own record 1004 then replaced it.
- **Cause:** `RepeatRules` numbers a row after the greatest stored id of its key and event time. [The gap](bug-next-user-id-replaces-assigned-record.md) applies only to feeds.
- **Attempt:** None for imports. Assigned ids and users' ids share one range, and a correction of an exported row looks like this collision.
- **Test:** `known-bugs/import-assigns-users-next-record-id/repro.py`.
