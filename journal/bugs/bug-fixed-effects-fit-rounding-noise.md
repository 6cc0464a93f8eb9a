# A regression with `fixed_effects` fitted rounding noise

- **Found by:** a tester, a model.
- **Symptom:** A regressor that was constant within each group up to rounding got a slope of about 1e13.
- **Cause:** The compiler centers each regressor within its groups, so the pivot was compared with a diagonal that was itself only noise.
- **Fix:** In language version 6, a centered regressor becomes 0 if its variance is below 1e-10 of the regressor's own, or its deviation below 1e-14 of the mean. The regression is then singular. With a ridge nothing changes.
- **Test:** `RiskModelTest.regressorThatTheFixedEffectsExplainIsSingular`.
- **Cost:** Three more cross-sectional means for each regressor, which were not timed, and a new flow id for such flows.
