# A lagged per-key signal traded on the next day's revisions

- **Found by:** a tester, a model.
- **Symptom:** With 2% of the estimates revised after the close, `cs_mean(lag(position, 1) * ret)` gave noise a Sharpe ratio of 4.97.
- **Cause:** Only the lags of cross-sections and of mostly late inputs were refused.
- **Fix:** The lag of any value needs a mark once what it weights is reduced, accumulated, or published as a profit. [The look-ahead check](../look-ahead-check.md) has the rules.
- **Test:** `GeneratedBacktestTest`, `RestatedLagsTest` and `LookAheadIT`.
- **Cost:** Such flows of 0.6.0 need `first_release` or `restated` when they are submitted again.
