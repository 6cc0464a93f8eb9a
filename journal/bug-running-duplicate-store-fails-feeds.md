# Two running stores with one name failed feeds and runs

- **Found by:** a tester, a model.
- **Symptom:** Writes failed with `STALE_STORE_EPOCH`, and the status listed one store.
- **Cause:** Each process took the registration and the epoch from the other every second.
- **Fix:** While a store is up, the catalog refuses a heartbeat with its name from another address, and that process takes no epoch. It logs the cause, and joins once the first is down.
- **Test:** `NodeIdentityIT.secondStoreWithTheSameNameJoinsOnlyOnceTheFirstIsDown`.
- **Cost:** `cluster up` waits for the second store until its timeout.
