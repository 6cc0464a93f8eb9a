# The lag of a model's score looked ahead

- **Found by:** a tester, a model.
- **Symptom:** The rolling IC of `lag(predict(...), 1)` was 0.40 on noise, because the newest version had been trained on those returns.
- **Cause:** `predict` passed on the dependence of its features, although each version restates its result.
- **Fix:** A score counts as a cross-sectional result, even if its features are first releases. A score of only earlier bars counts as its own lag.
- **Test:** `RestatedLagsTest.findsALagThatIsAppliedToALaterValue` and `findsAPredictionFromEarlierFeatures`.
- **Cost:** None beyond the refusal.
