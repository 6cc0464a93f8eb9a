# A retry ran over a private dataset

- **Found by:** the access tester, a model.
- **Symptom:** A retry succeeded after the grant was revoked.
- **Cause:** It had no read check.
- **Fix:** It checks all source datasets.
- **Test:** `IndirectAccessIT.refusesARetryAfterARevocation`. The tester's script was rerun with one change: the dataset's owner starts a stream first. The retry got `PERMISSION_DENIED` for the missing read grant, both while a stream of the owner ran and with none.
- **Cost:** None.
