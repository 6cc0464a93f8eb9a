# After a trial run with empty windows, runs exceeded `max_stored_bytes`

- **Found by:** a tester, a model.
- **Symptom:** After a trial over 4 days without rows, a sweep stored 18 times the quota.
- **Cause:** The size of published windows replaces the estimate, even if all are empty, and nothing checked the quota after the submission.
- **Attempt:** Ignoring a sample without rows passed the script, but refused sparse flows that fit.
- **Other designs, not built:** A limit in each shard's log cannot be exact, because a user's runs spread over the shards: giving each shard the whole remainder allows it 8 times, and dividing it fails runs that fit.
- **Fix:** The worker of a run whose owner has a quota reserves each commit's bytes at that user's gateway, which reads the current quota and usage. Streams and the restoration of evicted windows are exempt.
- **Test:** `StorageLimitsIT.chargesEachCommitToTheQuota`.
- **Cost:** Each such commit waits for a read of every shard. A commit goes unchecked while that gateway is unreachable, because a run must not depend on a gateway.
