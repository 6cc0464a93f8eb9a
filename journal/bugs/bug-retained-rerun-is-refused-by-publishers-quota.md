# A retained rerun was refused for another user's quota

- **Found by:** a tester, a model.
- **Symptom:** Alice's result was evicted, and her quota was nearly full. Bob ran the same flow with a longer `--retain`, and got `QUOTA_EXCEEDED` with her remaining bytes, although he had 1 TB left.
- **Cause:** [The admission of longer retentions](bug-long-retain-exceeds-stored-byte-quota.md) assumed that a retained run recomputes no evicted window, and so checked their publisher. It does recompute them, and its commit charges its own user.
- **Fix:** `PinAdmission.admitRerun` counts evicted windows for the submitting user, with or without a retention.
- **Test:** `ByteQuotaIT.admitsARetainedRerunDespiteThePublishersQuota`, which also checks who is charged.
- **Cost:** None.
