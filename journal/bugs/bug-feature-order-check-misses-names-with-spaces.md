# Swapped model features are accepted if their columns' names have spaces

- **Found by:** the access tester, a model
- **Trigger:** LightGBM is trained on the columns `Adj Close` and `Market Cap`, which it saves as `Adj_Close` and `Market_Cap`. A flow passes `[last(daily."Market Cap"), last(daily."Adj Close")]`.
- **Symptom:** The run publishes [20, 10], where LightGBM predicts [10, 20]. There is no note.
- **Cause:** LightGBM saves a space as an underscore, and names were compared only without their letter case.
- **Fix:** The comparison treats a space as an underscore.
- **Test:** `TreeModelTest.detectsReorderedFeatureNamesWithSpaces`.
- **Cost:** A stored flow with such swapped features no longer compiles.
