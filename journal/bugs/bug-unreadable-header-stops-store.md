# One unreadable record header kept a store from starting

- **Found by:** the journal or the manual; reproduced by the known tester, a model.
- **Symptom:** The store exited with an I/O error at each start.
- **Cause:** `PackFile.scanRecords` let the error end the start.
- **Fix:** The scan goes on at the next sector, and repair replaces the missed copies. The pack is never deleted while that process runs, since the error may be transient.
- **Test:** `BlobDiskTest.scanSkipsUnreadableSector`.
- **Cost:** Such a pack's garbage is not reclaimed.
