# A batch run over many corrected aggregates loads a few windows at a time

Open.

**Found by:** `StreamMemoryIT`, in its comparison with batch.

**Symptom:** On workers of 128 MB, a batch run of about 50 `latest` aggregates over 1,000 corrected keys and 300 windows took 10 minutes on a saturated machine. Its results were right. Before [scans reserved their revisions](../feed-memory.md), it killed both workers.

**Cause:** A scan of all its aggregates needs more than the pool. The task then plans again for a few windows and buckets of keys, but starts its next windows with the first plan, whose scan counts all revisions again before it is refused.

**Fix:** None for batch runs. The task should keep the plan that fitted. A live stream replays the recording instead.

**Test:** No script shows it, because it only costs time.

**Cost:** None.
