# Streams with many bar lengths exhausted the workers' heaps

**Found by:** a tester (a model) of stress at the limits.

**Symptom:** 100 streams with bars from 1,000 to 1,990 ms made the workers exit with `OutOfMemoryError`.

**Cause:** Each length had its own aggregators, of 2.6 MB each. On saturated cores each also queued up to 80 MiB of feed batches. Nothing reserved either.

**Fix:** Aggregators, mirrors and queued batches are reserved in [one account](../feed-memory.md). Lengths between the same two powers of 2 share a group. A host runs at most two aggregators.

**Test:** `StreamMemoryIT`, `FeedMemoryTest`.

**Cost:** Streams of similar bar lengths share a thread, and a new one reloads their aggregator. Nothing limits the CPU time of a user's streams, so 100 of them on 4 cores still delay the streams of others.
