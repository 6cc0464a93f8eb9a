# A callback of the Java producer deadlocked in `flush()`

- **Found by:** a tester, a model, as [a lead](../import-leads.md).
- **Symptom:** A `thenRun` callback of `appendBatch` appended a row and called `flush()`, which never returned.
- **Cause:** `FeedProducer` completed its futures on the sender thread, so the callback waited for rows that only its own thread could send.
- **Fix:** `CallbackDispatcher` completes them in order on another thread. `close()` still waits for the callbacks.
- **Test:** `FeedIT.callbackWaitsForItsOwnProducer`.
- **Cost:** A slow callback no longer slows the sending. The futures of batches that a callback appends complete in no fixed order.
