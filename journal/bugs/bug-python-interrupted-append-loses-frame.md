# After an early Ctrl-C in `append_frame`, `flush()` succeeds and the frame is lost

- **Found by:** the clients tester, a model
- **Trigger:** SIGINT while `append_frame` converts and encodes its frame; the script sends it 30 ms into a frame of 3 million rows. The caller then does what python.md says: "call `flush()` to finish it, and do not append the rows again".
- **Symptom:** `flush()` and `close()` succeed, and 0 of 3,000,000 rows are stored.
- **Cause:** Nothing was pending until the whole frame was encoded.
- **Fix:** `append_frame` records the frame first, and `flush` encodes it idempotently.
- **Test:** `python/tests/test_client_faults.py`: `test_flush_finishes_interrupted_encoding`.
- **Cost:** None.
