# A preview failed when the workers could not reach its gateway

- **Found by:** a tester, a model.
- **Symptom:** It failed with `RUN_FAILED`, although another gateway was healthy.
- **Cause:** The worker and the gateway both turned the transient error into a final one.
- **Fix:** It stays `UNAVAILABLE`, so clients try another gateway.
- **Test:** `PreviewIT.repeatsAPreviewWhoseWorkersCouldNotReachItsGateway`.
