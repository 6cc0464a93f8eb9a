# The results of concurrent runs exceeded `max_stored_bytes`

- **Found by:** the developer of [the fix for imports](bug-concurrent-imports-exceed-stored-byte-quota.md), a model. Reproduced.
- **Symptom:** With a quota of 250,000 bytes, 8 concurrent runs stored 673,456 bytes. One after another, 3 were admitted and stored 252,546.
- **Cause:** A run was admitted by comparing an estimate of its result with the bytes already stored. Unfinished runs reserved nothing.
- **Fix:** The unpublished windows of a user's running and reserved runs count too, each once. The upstream runs of a batch run or replay are admitted in the same way. Streams and on-seal runs are compared only with the stored bytes, so that an estimate fails none.
- **Test:** `AccessControlIT.unfinishedRunsCountTowardTheStoredByteQuota`.
- **Cost:** With that quota, a submission reads the usage once more, and an upstream run takes two more catalog writes. A high estimate can refuse a run until another has ended. An import does not count unfinished runs.
