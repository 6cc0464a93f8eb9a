# Standbys took the record memory of streams that read a flow

**Found by:** a tester (a model) of live streams and the scheduler.

**Symptom:** 6 of 24 readers of 100 outputs over 3 keys never published.

**Cause:** `PagePool` took 1 MiB for each field, so each reader and each standby had 104 MiB.

**Fix:** The first slab [starts small](bug-small-datasets-stall-new-streams-silently.md), so such a reader has about 0.2 MiB. The scheduler still does not count record memory, so standbys with many rows can fill it.

**Test:** `RevisionMemoryTest.takesLittleRecordMemoryForFewRows`.

**Cost:** None beyond that of the smaller slabs.
