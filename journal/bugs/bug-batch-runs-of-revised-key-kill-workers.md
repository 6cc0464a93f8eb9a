# Batch runs over a busy, revised key ended their worker

- **Found by:** the developer of [the fix for a rare `where`](bug-rare-where-in-live-latest-kills-workers.md), a model.
- **Symptom:** Six batch runs with `latest` or `sum` over 1.2 million records of one key, each with a correction, ended a worker with a heap of 950 MB.
- **Cause:** Three more buffers grew with a key's rows without a reservation: the merge of overlapping segments, the index of late and superseded rows, and the recent rows that a replay or stream loads at its start.
- **Fix:** The first two are reserved from `BufferBudget`, and the load is then repeated. A key with over 65,536 recent rows is read from its segments instead of being loaded.
- **Test:** `WorkerMemoryIT.failsABatchRunWhoseLateRecordsExceedTheHeap` and `startsAReplayAfterABurstOfOneKey`. `ReservedTablesTest` checks the values of repeated loads.
- **Cost:** Such folds wait for each other. One that needs over half of the heap now fails with `LIMIT_EXCEEDED`, although it might fit an otherwise idle worker.
