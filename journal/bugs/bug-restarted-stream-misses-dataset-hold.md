# A restarted stream missed its hold

- **Found by:** the live tester, a model.
- **Symptom:** A stream that started just after another had stopped failed with `DATASET_NOT_LIVE`.
- **Cause:** Liveness was read before the compilation and holds after it, so a dataset that was released in between looked live for good.
- **Fix:** One query returns both.
- **Test:** `DatasetHoldsTest`.
- **Cost:** None.
