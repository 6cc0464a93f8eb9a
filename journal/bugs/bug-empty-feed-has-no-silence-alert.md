# A live dataset without rows had no silence alert

- **Found by:** a tester, a model, by reading.
- **Symptom:** It had no `dataset_silence_seconds`. With a known time in the future, the value stayed 0.
- **Cause:** Silence counted from the greatest known time.
- **Fix:** In both cases, `SilenceTracker` counts from the gateway's first status with that row count.
- **Test:** `SilenceTrackerTest`.
- **Cost:** That count starts again when the gateway restarts.
