# One user's quota hung other users' chains

- **Found by:** the access tester, a model.
- **Symptom:** Her run and a run that shared its upstream waited for good.
- **Cause:** The stored-byte quota was retried like a temporary limit.
- **Fix:** It fails a batch chain. The upstream of a running stream is exempt.
- **Test:** `IndirectAccessIT.chainFailsIfItsUpstreamExceedsTheQuota`.
- **Cost:** None.
