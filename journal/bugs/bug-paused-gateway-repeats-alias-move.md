# A paused gateway undid a rollback, a retry and a revocation

- **Found by:** the clients tester, a model.
- **Symptom:** An alias, a run and a grant changed with no request in progress.
- **Cause:** The gateway executed a request that its client had abandoned and repeated elsewhere.
- **Fix:** See [bug-paused-gateway-repeats-seal](bug-paused-gateway-repeats-seal.md). An alias move or a calendar change that changes nothing also writes, so that it fences earlier requests.
- **Test:** `AbandonedRequestIT`, `RunFenceTest` and `RequestFenceTest.fencesProducersGrantsAndRegistryEntries`.
- **Cost:** See [bug-paused-gateway-repeats-seal](bug-paused-gateway-repeats-seal.md).
