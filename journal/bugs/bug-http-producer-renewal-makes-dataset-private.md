# A producer's renewal made a dataset private again

- **Found by:** a tester (a model), with several users on one cluster.
- **Symptom:** Two seconds after `dataset update --no-private`, the dataset was private, without an audit entry.
- **Cause:** A renewal repeats the first request's body, and its `is_private` was applied each time.
- **Fix:** A request with `resume` does not change access.
- **Test:** `PrivacyIT.renewalOfAProducerKeepsADatasetPublic`.
- **Cost:** None.
