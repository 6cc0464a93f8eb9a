# `--session-close` gave a key the former close of another key

- **Found by:** a tester of the fixes, a model.
- **Symptom:** A new key got a close that the calendar no longer had. Before a night session, a redelivered row was still stored twice.
- **Cause:** [The first fix](bug-early-close-duplicates-redelivered-row.md) chose one close for all keys, and dated former closes in UTC.
- **Fix:** The close is chosen for each key, and the calendar remembers every close that moved.
- **Test:** `test_redelivered_date_keeps_its_stored_close`. Only the tester's script covers the night session.
