# A host reloaded a replaced generation in a tight loop

**Found by:** the history tester, a model.

**How it showed:** After a dataset's last stream had ended, one worker logged "A backfill or restore has replaced generation" 1,990 times in 35 s.

**Cause:** A second error of the user's fails the host's series and resets its backoff. A host without series has nothing to fail, and so loaded its aggregator again at once.

**Fix:** Such a host keeps its backoff.

**Test:** `PartitionHostTest`.

**Cost:** A stream that joins such a host can wait up to 2 s longer for its first step.
