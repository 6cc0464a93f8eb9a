# A batch run dropped the forecasts of keys without a weight

**Found by:** the engine tester, a model.

**How it showed:** A weighted `panel_forecast` had rows for 5 of 20 keys.

**Cause:** `KeyDemand` treated the weight as a regressor, unlike the typing rule.

**Fix:** Both use `Node.Panel.omitWeight`.

**Test:** `LanguageVersionTest.demandsTheKeysWithoutAWeightForAPanelForecast`.

**Cost:** Such flows get new ids in language version 4, and cached columns are computed again.
