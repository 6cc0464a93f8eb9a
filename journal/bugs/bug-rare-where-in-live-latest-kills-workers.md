# Streams with a rare `where` in `latest` ended every worker

- **Found by:** the live tester, a model.
- **Symptom:** Ten streams over one key of 1.5 million trades ended both workers with `OutOfMemoryError`. After [the first fix](bug-replay-of-busy-key-kills-workers.md), a worker still ended in 2 of 7 runs.
- **Cause:** Each scan kept the buffers of its longest search, without a reservation. The first fix missed the queue of event times in `ArchiveReader`. A heap dump at the error had 24 queues of 12 MB. G1 gives each a region of 16 MB, so they held 384 of 960 MB.
- **Fix:** A search for more than 2,048 rows bisects the event time and stores nothing. `BufferBudget` also counts the unused parts of regions.
- **Test:** `ArchiveReaderTest`. The tester's script then passed 10 of 10 runs.
- **Cost:** Each search allocates its buffers again, and fewer large folds run at once.
