# A duplicate store that could not reach the original took its name

- **Found by:** a tester of the fixes, a model.
- **Symptom:** After a pause of the original, the duplicate joined. The original exited once the link was repaired.
- **Cause:** `DuplicateNameGuard` halted a store only on a direct answer.
- **Fix:** It also halts if the other store's uptime in the catalog has changed between two checks.
- **Test:** `NodeIdentityIT.storeExitsIfUnreachableStoreWithItsNameSendsHeartbeats`.
