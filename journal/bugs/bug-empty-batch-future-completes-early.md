# An empty batch's future completed before earlier rows were durable

- **Found by:** a tester, a model.
- **Symptom:** The Java producer completed an empty batch at once, so a callback that commits a source's position could pass rows that a crash would lose.
- **Cause:** `appendBatch` returned a completed future for it.
- **Fix:** It completes with the last queued batch, through the same ordered thread.
- **Test:** `FeedIT.emptyBatchCompletesInItsOrder`.
- **Cost:** None.
