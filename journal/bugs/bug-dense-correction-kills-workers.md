# One correction for each key killed every worker

**Found by:** a tester (a model) of stress at the limits.

**Symptom:** With five streams over `latest`, 8,000 corrected rows made both workers exit with `OutOfMemoryError`.

**Cause:** The limit on revised cells was half of the heap for each scan, and was not reserved. After it had refused the shared step, each stream folded the same revisions alone, without any limit. The scans of bar blocks did not reserve them either.

**Fix:** Revisions are reserved in [one account](../feed-memory.md) as they are found. A host that is refused sends the step without them, and the streams that need them rebuild their state from blocks. Replays and scans reserve theirs from the pool.

**Test:** `RevisionMemoryTest`, `StreamMemoryIT`.

**Cost:** A step with more than about 650 revised cells for each MiB of heap now delays its streams by a rebuild. A scan whose revisions do not fit at once runs twice, and fails with `LIMIT_EXCEEDED` above half of the heap.
