# A retry ran over a private dataset

- **Found by:** the access tester, a model.
- **Symptom:** A retry succeeded after the grant was revoked.
- **Cause:** It had no read check.
- **Fix:** It checks all source datasets.
- **Test:** `IndirectAccessIT.refusesARetryAfterARevocation`.
- **Cost:** None.
