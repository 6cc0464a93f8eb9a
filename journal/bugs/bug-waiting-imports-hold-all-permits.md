# Imports that waited for one dataset's lock blocked all imports of a gateway

- **Found by:** a tester, a model, as a lead.
- **Symptom:** While six imports waited for a lock, an import into another dataset did not start.
- **Cause:** An import took one of the gateway's six permits before it waited for the lock.
- **Fix:** Each attempt takes its permit after the lock.
- **Test:** `RepeatedRowsIT.importsThatWaitForALockLeaveThePermitsToOthers`.
