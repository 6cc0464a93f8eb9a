# Python's `last_known_time` precedes its batch

- **Found by:** the clients tester, a model
- **Trigger:** `read_dataset(dataset, producer.last_known_time)` after an append.
- **Symptom:** The rows of that append are missing.
- **Cause:** A `datetime` drops the nanoseconds.
- **Fix:** The time is rounded up to a microsecond.
- **Test:** `test_frames.py`, `test_last_known_time_is_rounded_up`.
- **Cost:** None.
