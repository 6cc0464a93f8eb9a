# Two running stores with one name failed feeds and runs

- **Found by:** a tester, a model.
- **Symptom:** Writes failed with `STALE_STORE_EPOCH`, and the status listed one store.
- **Cause:** Each process took the registration and the epoch from the other every second.
- **Fix:** While a store is up, the catalog refuses a heartbeat with its name from another address, and that process takes no epoch. It then [stays refused](bug-refused-duplicate-store-replaces-original.md).
- **Test:** `NodeIdentityIT.secondStoreWithTheSameNameStaysRefusedUntilItsMarkerIsDeleted`.
