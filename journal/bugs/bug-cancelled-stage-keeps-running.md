# A cancelled task went on computing its stage

- **Found by:** a model that tested the staged executor, before its release.
- **Symptom:** After `runs cancel`, a worker computed for minutes without a lease. It held its memory, so scans waited and later runs published nothing.
- **Cause:** A task noticed the end of its lease only when it appended a window or waited. A stage computes many windows before the first append, and its threads had their cores.
- **Fix:** `CoreJobs.yieldCore` throws once the attempt is revoked, on every thread of a stage or a mask.
- **Test:** `CoreJobsTest.cancellationEndsJobsThatNeverWaitForACore`.
- **Left:** The row graph's warm-up, and a block of a column that other runs can read, still run to their ends.
