# The portfolio example published only nulls

- **Found by:** a tester, a model.
- **Symptom:** On the documented data, all four outputs of `optimal_portfolio.flow` were null.
- **Cause:** The generator writes 41 sessions by default, and the flow needs 43. Its test generated 120 days.
- **Fix:** The examples say `--days 120`, as their test does.
- **Test:** `ExamplesIT.exampleFillsEveryColumnAndAgreesWithTheReference`.
- **Cost:** None.
