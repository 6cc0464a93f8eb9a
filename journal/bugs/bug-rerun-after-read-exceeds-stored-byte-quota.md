# A read and a rerun without `--retain` kept evicted results for ever, beyond `max_stored_bytes`

- **Found by:** a tester, a model.
- **Symptom:** An analyst let three retained runs expire, read them, and submitted the same flows without `--retain`. 1,320,180 bytes stayed under a quota of 600,000.
- **Cause:** A run's estimate leaves out published windows, also evicted and restored ones, but the run pins them. So a rerun that failed at its commit also left them for the next read to keep.
- **Fix:** Such a run passes [the admission of pins](bug-alias-exceeds-stored-byte-quota.md). Evicted windows count for its user, and restored ones for the user who is charged for them.
- **Test:** `ByteQuotaIT.refusesARerunThatWouldKeepEvictedOrRestoredRowsBeyondTheQuota`.
- **Cost:** One query for each run of a user with that quota. To keep it off other submissions, the rerun of a user without the quota is not checked, and can keep another user's restored rows.
