# A store that ran briefly under another's name stopped all writes

- **Found by:** the operator tester, a model.
- **Symptom:** Every commit failed with `STALE_STORE_EPOCH` until the first store restarted.
- **Cause:** `TokenChecker` acquired an epoch once in a process's life.
- **Fix:** It reads its epoch with each pass of the collector, and acquires a new one if it was superseded.
- **Test:** `CopySafetyTest.storeRenewsEpochThatItsDuplicateSuperseded`.
- **Cost:** One read a second for each store and group.
