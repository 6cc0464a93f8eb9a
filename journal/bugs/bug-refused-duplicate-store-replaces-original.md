# A refused duplicate store replaced the original

- **Found by:** a tester of the fixes, a model.
- **Symptom:** A second store with the same name was refused, and kept running. After a pause of the sole coordinator it joined, and the original was refused. With one copy, reads failed with `BLOB_NOT_FOUND`. A restart of the original had the same effect on membership.
- **Cause:** [The refusal](bug-running-duplicate-store-fails-feeds.md) held only while the original counted as up.
- **Fix:** Before a store registers, `DuplicateNameGuard` asks the store that is registered with its name directly. If that answers, it writes a marker and exits. The marker refuses later starts, because a service manager would restart it. A store that replaces a dead one gets no answer, and joins.
- **Test:** `NodeIdentityIT.secondStoreWithTheSameNameStaysRefusedUntilItsMarkerIsDeleted`, which replaces a test that expected the takeover. `storesThatSwapAddressesAreNoDuplicates` covers a reused address.
- **Cost:** A duplicate that first starts while the original is down is a replacement. The original is then the refused one, and needs its marker deleted.
