# A failed stream had no alert

- **Found by:** the operator tester, a model.
- **Symptom:** After 1,000 later runs had failed, the status and the metrics omitted a failed stream.
- **Cause:** The gateway filtered one page of failed runs of all modes.
- **Fix:** Each shard indexes failed streams by the time of their failure.
- **Test:** `FailedStreamTest`.
- **Cost:** A stream that failed before the upgrade is not in the index.
