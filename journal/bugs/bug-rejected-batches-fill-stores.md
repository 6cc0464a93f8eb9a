# Rejected feed batches filled the stores

- **Found by:** the consensus tester, a model.
- **Symptom:** Batches with a fence token that was never issued stayed on the stores for good.
- **Cause:** A store writes before it checks the token, and must keep a blob whose token the catalog does not know.
- **Fix:** A gateway confirms a producer's token with the catalog before it first stages a batch under it, and again after a failure.
- **Test:** `IndirectAccessIT.batchWithAnUnissuedTokenReachesNoStore`.
- **Cost:** One more read for a session's first batch on each gateway. Blobs that are already stranded stay.
