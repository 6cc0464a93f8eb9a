# A store accepted more blobs than its heap could index

**Found by:** earlier notes. A developer, a model, reproduced it in one process.

**How it showed:** A store with 500,000 blobs and a 150 MB heap ended with `OutOfMemoryError` at its start. With more heap, it kept 215 MB.

**Cause:** Only bytes limited writes.

**Fix:** `SpaceGuard` also limits the number of blobs, to one for every 700 bytes of heap, with the reserves of a full disk. It refuses further ones with `DISK_FULL` and the remedy, so writers and repair use other stores. The default heap is 1.5 GB, so that the documented 2 million blobs fit.

**Test:** `SpaceGuardTest.refusesOnlyNewBlobsWhileTheIndexIsFull`.

**Cost:** A store can take 0.5 GB more memory. One with its own `-Xmx` and under 780 bytes for each blob refuses imports until that is raised. No warning precedes the refusal. The index is still in memory.
