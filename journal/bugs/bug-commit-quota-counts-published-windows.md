# --recompute failed at the byte quota for published windows

- **Found by:** a tester (a model), with several users on one cluster.
- **Symptom:** A run that added one window of 1.5 kB failed because its commit of 215 kB did not fit.
- **Cause:** The worker reserved its whole blobs, whereas the gate charges only their new windows.
- **Fix:** It reserves in proportion to the windows that are not stored.
- **Test:** `ByteQuotaIT.recomputationReservesOnlyItsNewWindows`.
- **Cost:** One more read of the gate for each commit of a user who has the quota.
