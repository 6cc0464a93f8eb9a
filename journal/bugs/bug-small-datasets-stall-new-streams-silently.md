# Streams over 70 tiny datasets stalled new streams without a reason

**Found by:** a tester (a model) of stress at the limits.

**Symptom:** From the 69th dataset on, streams published nothing, and had no error or wait reason.

**Cause:** `PagePool` took 1 MiB for each field, however few rows it had. The hosts' refusals never reached a stream.

**Fix:** The first slab starts at 2 KiB a field, and grows eightfold. A stream whose hosts all lack memory ends its attempt with their error, which its run shows.

**Test:** `RevisionMemoryTest.takesLittleRecordMemoryForFewRows`, `StreamMemoryIT`.

**Cost:** A large view keeps its three smaller slabs, a seventh of one full slab.
