# Cached plans exhausted a worker's heap

**Found by:** a tester (a model).

**Symptom:** In a sweep of 250 tiny runs over a flow of 9,600 expressions, a worker of 950 MB exited with `OutOfMemoryError` after about 125 runs.

**Cause:** The caches of plans, fragments and joint columns were bounded by their entries. They kept the plans of ended runs, of about 7 MB each.

**Fix:** `PlanHolderCache` also bounds each by 5% of the heap, at 1,000 bytes a node. The runs of a joint column count its plan once. It is a plain LRU cache, because Caffeine's admission by frequency can reject a new large entry, which each of its task's calls would then compile again.

**Test:** `PlanHolderCacheTest`.

**Cost:** Large flows are compiled again sooner. The plans of running tasks are still not reserved.
