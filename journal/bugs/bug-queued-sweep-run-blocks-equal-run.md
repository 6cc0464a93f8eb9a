# A run waited for another user's whole sweep

**Found by:** the consensus tester, a model.

**How it showed:** A single run took over 50 s, until the equal run of a sweep had its turn.

**Cause:** The gate offered a flow's pending windows to only one of its runs.

**Fix:** It offers them to each run that needs them. The scheduler shares the grants in flight among those runs, and the gate ignores a grant that overlaps a task, as before.

**Test:** `FairnessTest.runGetsASlotAlthoughASweepHasQueuedItsFlow` and `grantsOfEqualRunsDoNotOverlap`.

**Cost:** A grant causes an event for each run that needs its windows.
