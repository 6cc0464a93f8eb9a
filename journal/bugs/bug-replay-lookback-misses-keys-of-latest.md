# A replay omitted a key from `latest`

**Found by:** the engine tester, a model.

**How it showed:** Batch and replay disagreed if `previous` and `latest` had the same `max_age`.

**Cause:** `PastSteps` discovered keys with the `maxAge` of only the first series of a scan group.

**Fix:** It uses the greatest of the group.

**Test:** `LiveAggregatorTest.discoversTheKeysOfLatestInAScanGroupThatStartsWithPrevious`.

**Cost:** Flow ids stay, so only `results verify` finds earlier wrong windows.
