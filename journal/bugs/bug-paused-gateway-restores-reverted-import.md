# A paused gateway imported a reverted file again

- **Found by:** the imports tester, a model.
- **Symptom:** The reverted row returned with no request in progress.
- **Cause:** The gateway executed a request that its client had abandoned and repeated elsewhere.
- **Fix:** See [bug-paused-gateway-repeats-seal](bug-paused-gateway-repeats-seal.md).
- **Test:** `AbandonedRequestIT.refusesAnImportThatALaterRevertOvertookInsideItsHandler` and `RequestFenceTest`.
- **Cost:** See [bug-paused-gateway-repeats-seal](bug-paused-gateway-repeats-seal.md).

An import that restarts after a conflict or a lost lease cannot avoid the fence. All its attempts run on the request's thread with one token, and each commit checks the connection first. A client's own repeat is a new request, which is concurrent with a revert for as long as the import has no answer. `kafka add`, `kafka resume` and `user update` write registry entries, which have the same fence.
