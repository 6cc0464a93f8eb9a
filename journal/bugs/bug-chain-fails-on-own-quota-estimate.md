# A chain failed on its own estimate

- **Found by:** a tester, a model.
- **Symptom:** A user's only run was admitted, and then failed with `QUOTA_EXCEEDED`, although the chain fit.
- **Cause:** A regression of [the quota's fix](bug-concurrent-runs-exceed-stored-byte-quota.md): the waiting reader's estimate counted against its upstream run.
- **Fix:** The estimates of other readers of flows do not count against an upstream run.
- **Test:** `AccessControlIT.unfinishedRunsCountTowardTheStoredByteQuota`.
- **Cost:** A reader and its upstream runs can together exceed the quota, as in 0.4.0.
