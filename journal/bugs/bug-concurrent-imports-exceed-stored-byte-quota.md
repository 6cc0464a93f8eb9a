# Concurrent imports together exceeded `max_stored_bytes`

- **Found by:** the developer of [the run quotas](bug-simultaneous-submissions-exceed-quota.md), a model.
- **Symptom:** With a quota of 250,000 bytes, 6 of 8 concurrent imports succeeded and stored 632,352 bytes. One after another, 2 succeeded.
- **Cause:** Only the gateway compared an import with the committed bytes, before its commit.
- **Fix:** The commit of an import or a model carries the owner's limit, and the catalog checks it. Runs are still admitted by an estimate, so results, like feeds, can exceed the quota.
- **Test:** `AccessControlIT.simultaneousImportsStayWithinTheStoredByteQuota`.
- **Cost:** One more catalog read for each import, and one of each shard if the owner has that quota.
