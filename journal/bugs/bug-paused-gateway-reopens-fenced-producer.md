# A paused gateway reopened a fenced producer

- **Found by:** the clients tester, a model.
- **Symptom:** The old session appended again, and its successor was fenced.
- **Cause:** The gateway executed a request that its client had abandoned and repeated elsewhere.
- **Fix:** See [bug-paused-gateway-repeats-seal](bug-paused-gateway-repeats-seal.md).
- **Test:** `AbandonedRequestIT` and `RequestFenceTest.fencesProducersGrantsAndRegistryEntries`.
- **Cost:** See [bug-paused-gateway-repeats-seal](bug-paused-gateway-repeats-seal.md).
