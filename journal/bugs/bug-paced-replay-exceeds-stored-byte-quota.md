# A replay with --speed exceeded max_stored_bytes

- **Found by:** a tester (a model), with several users on one cluster.
- **Symptom:** It stored 430 kB under a quota of 100 kB.
- **Cause:** The exemption for streams tested `isStream`, which includes a paced replay.
- **Fix:** Only a live run is exempt.
- **Test:** `ByteQuotaIT.pacedReplayFailsAtTheQuota`.
- **Cost:** One reservation for each commit of such a replay, if its user has the quota.
