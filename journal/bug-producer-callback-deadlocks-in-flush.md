# A callback of the Java producer deadlocks in `flush()`

Open.

- **Found by:** a tester, a model, as [a lead](import-leads.md).
- **Symptom:** A `thenRun` callback of `appendBatch` appended a row and called `flush()`. After 20 s it had not returned, and the row was not acknowledged.
- **Cause:** `FeedProducer` completes its futures on the sender thread, so the callback waits for rows that only its own thread can send.
- **Fix:** None was tried. The same callback succeeds with `thenRunAsync`.
- **Test:** `known-bugs/producer-callback-deadlocks-in-flush/repro.py`.
