# A paused gateway imported a reverted file again

- **Found by:** the imports tester, a model.
- **Symptom:** The reverted row returned with no request in progress.
- **Cause:** The gateway executed a request that its client had abandoned and repeated elsewhere.
- **Fix:** See [bug-paused-gateway-repeats-seal](bug-paused-gateway-repeats-seal.md).
- **Test:** `AbandonedRequestIT.refusesAnImportThatALaterRevertOvertookInsideItsHandler` and `RequestFenceTest`.
- **Cost:** See [bug-paused-gateway-repeats-seal](bug-paused-gateway-repeats-seal.md).
