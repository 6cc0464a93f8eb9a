# After the workers restarted, steady streams killed them at every start

**Found by:** a tester (a model) of stress at the limits.

**Symptom:** Ten streams of `ts_mean(..., 390)` over 8,000 keys ran well, until both workers restarted. Those then exited with `OutOfMemoryError` at each start.

**Cause:** One fold took the missing lookbacks of all series, in one range, and collected every step before it stored any.

**Fix:** `PastStepFold` takes only the series that fit [one account](../feed-memory.md), folds bounded ranges, and stores each step as it is built. The streams that are refused load blocks.

**Test:** `StreamMemoryIT`, `RevisionMemoryTest.foldsPastStepsInBoundedRanges`.

**Cost:** Where the lookbacks exceed an eighth of the heap, a host reads their rows more than once, or the streams load blocks.
