# The look-ahead check missed `filter` and `pow`

- **Found by:** a tester, a model.
- **Symptom:** `filter held` and `pow(1 + ret, held)` gave noise a Sharpe ratio of 5.12, although `if(held, ret, null)` was refused.
- **Cause:** The check listed the dangerous operators, and never paired the filter with the outputs.
- **Fix:** Every operator weights its arguments unless it is listed as safe, and `filter`, `key` and `while` select. See [the look-ahead check](../look-ahead-check.md).
- **Test:** `RestatedLagsTest.findsALagThatIsAppliedToALaterValue` and `GeneratedBacktestTest`.
- **Cost:** None beyond the refusal.
