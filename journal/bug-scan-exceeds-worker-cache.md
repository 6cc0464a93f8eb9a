# A scan fails if its segments exceed the worker's cache

Open.

**Found by:** the desk's benchmark, in [trial 8](scale-out.md).

**How it showed:** Batch runs over a recorded feed failed with `DISK_FULL`. On a worker without a usable disk cache, `latest(x, 1h)` over 20 million rows fails in the same way, and `latest(x, 1s)` succeeds. A feed of that size with late rows and no `max_age` succeeded too. It is not established that the benchmark had this trigger.

**Cause:** A scan folds key by key, so it holds all segments of its bars and of `max_age` at once. Those for which the disk has no room must fit half of the heap's size.

**Why it is open:** The scan would have to keep partial folds between groups of segments. That rewrites the code that computes every bar, and was not attempted.

**Test:** `known-bugs/scan-exceeds-worker-cache/repro.py`.
