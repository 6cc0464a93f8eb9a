# A preview failed when the workers could not reach its gateway

- **Found by:** a tester, a model.
- **Symptom:** It failed with `RUN_FAILED`, although another gateway was healthy.
- **Cause:** The gateway reported every failure of its internal run as final.
- **Fix:** It reports a failed delivery as `UNAVAILABLE`, so clients try another gateway.
- **Test:** `PreviewIT.repeatsAPreviewWhoseWorkersCouldNotReachItsGateway`.
