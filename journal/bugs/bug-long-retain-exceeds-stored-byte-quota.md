# A rerun with a long `--retain` kept evicted results beyond `max_stored_bytes`

- **Found by:** a tester, a model.
- **Symptom:** An analyst read three expired results, and submitted their flows again with `--retain 3650d`. 208,610 bytes stayed under a quota of 120,000.
- **Cause:** Only [a run without `--retain`](bug-rerun-after-read-exceeds-stored-byte-quota.md) passed the admission of pins.
- **Fix:** A run passes it for the windows that it keeps longer than their publishing run, whose duration a read gets without a quota. So a rerun with the same `--retain` and a verification are admitted as before. The pending entry counts until the run expires or the windows are stored again.
- **Test:** `ByteQuotaIT.refusesARerunWhoseLongerRetentionWouldExceedTheQuota`. A second rerun after 65 s, when the first entry is no longer recent, was checked only by a script.
- **Cost:** One more query for each retained run of a user with that quota.
