# Finished reads kept a gateway's disk full

- **Found by:** a tester, a model.
- **Symptom:** A read that spilled 71 MiB succeeded on a disk of 140 MiB, and then failed with `DISK_FULL`.
- **Cause:** Only a garbage collection unmapped the spilled files.
- **Fix:** A read and a drift report unmap them when they end.
- **Test:** `ScratchMemoryTest.closingAReaderUnmapsItsSpilledSegments`.
