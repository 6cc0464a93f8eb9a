# A denied DELETE passed the check of conditional writes

- **Found by:** a tester, a model.
- **Symptom:** With credentials that cannot delete, `cluster up` accepted a server that ignores `If-None-Match` and `If-Match`.
- **Cause:** The error of the probe's deletion replaced the refusal in a `finally` block, and was then ignored as that of a bucket at its quota.
- **Fix:** A failed deletion no longer replaces the outcome of the check.
- **Test:** `ConditionalWritesIT.refusesABucketThatIgnoresACondition`.
- **Cost:** None. With such credentials, each check still leaves its probe object in the bucket.
