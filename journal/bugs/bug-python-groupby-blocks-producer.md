# An argument that is no frame leaves the Python producer unusable

- **Found by:** the clients tester, a model
- **Trigger:** `append_frame(frame.groupby(...))`.
- **Symptom:** `AttributeError` from this and every later `flush()` or `close()`.
- **Cause:** Any pandas object was taken for a frame, and an `AttributeError` was taken for an interrupt, so the argument stayed pending.
- **Fix:** Other pandas objects raise `TypeError`, and more error types mark a frame as invalid.
- **Test:** `test_client_faults.py`: `test_producer_works_after_an_argument_that_is_no_frame`.
- **Cost:** None.
