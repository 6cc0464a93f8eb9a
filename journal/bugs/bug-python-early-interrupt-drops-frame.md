# An interrupt at the start of `append_frame` leaves nothing for `flush()`

- **Found by:** the clients tester, a model
- **Trigger:** 2,157 randomly timed interrupts, each followed by `flush()`.
- **Symptom:** One row was missing.
- **Cause:** By reading: `append_frame` made calls, at which Python handles signals, before it stored the frame. A test that interrupts there lost the frame.
- **Fix:** No call precedes the assignment. An interrupt before the method's first instruction cannot be handled by any method; `last_known_time` shows that case, and is now set before the batch leaves the queue.
- **Test:** `test_client_faults.py`: `test_flush_finishes_an_append_that_is_interrupted_early`.
- **Cost:** None.
