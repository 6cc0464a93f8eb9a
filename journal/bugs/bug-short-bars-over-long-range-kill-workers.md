# Short bars over a long range ended every worker

**Found by:** the engine tester, a model.

**How it showed:** `bar 1s` with `window 1d` over 20 years filled the heap with 4 million block groups.

**Cause:** The planner listed a group for every 128 bars of the task's range, also those that no window reads.

**Fix:** It skips the bars between lookbacks, and `FragmentLoader` plans at most 2^20 bars after the first window. A column that still needs over 2^18 groups fails with `LIMIT_EXCEEDED`.

**Test:** `WorkerMemoryIT.computesLongWindowsOfShortBars`.

**Cost:** A long task commits in more parts.
