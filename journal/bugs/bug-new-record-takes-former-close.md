# `--session-close` gave a new record the former close of another record

- **Found by:** a developer, a model.
- **Symptom:** After an early close at 13:00 was undone, a daily row got 13:00 instead of 16:00, because its key had a row with another record id at that time.
- **Cause:** [A former close](bug-session-close-takes-former-morning-close.md) was chosen by key alone.
- **Fix:** A row with a record id takes a former close only if that id is stored there.
- **Test:** `test_new_record_id_does_not_take_a_former_close`.
- **Cost:** None. A row without a record id still counts as a repeat of any row of its key at a former last close, since a stored row does not record how it got its time.
