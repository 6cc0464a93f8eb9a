# A drift report ended every gateway

- **Found by:** the access tester, a model.
- **Symptom:** A long lookback over 8,000 keys exhausted the heap.
- **Cause:** The limit was compared with one fragment's estimate.
- **Fix:** `HindsightEvaluator` counts its blocks as it computes them, and adds the whole plan's estimate for the actual keys.
- **Test:** `DriftLimitIT`.
- **Cost:** Such a report fails with `LIMIT_EXCEEDED`.
