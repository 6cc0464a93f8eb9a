# A store that was down had no alert after a forced recovery

- **Found by:** a tester, a model, by reading.
- **Symptom:** `cluster status` did not list the store.
- **Cause:** A token epoch unregistered every node. Only a restore needs that for stores.
- **Fix:** A forced recovery keeps the stores' registrations.
- **Test:** `DisasterRecoveryIT.reportsStoreThatWasLostWithTheCoordinators`.
- **Cost:** A store that is lost for good needs `cluster remove`.
