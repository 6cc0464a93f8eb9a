# A model file that 0.3.0 had stored could not be added again

- **Found by:** a developer, a model, from a lead.
- **Symptom:** After an upgrade, a repeated `model add` of a sealed LightGBM version failed with `BEHIND_FRONTIER`. Release 0.4.0 does the same.
- **Cause:** A repeat is recognized by the hash of the stored text, which has had the feature names since 0.4.0.
- **Fix:** `ModelRoutes` also takes a file for a repeat if the sealed version with its known time is the same model without names.
- **Test:** `ModelRangeIT.recognizesARepeatOfAVersionThatWasStoredWithoutFeatureNames`.
- **Cost:** Adding a version at or before the frontier reads the stored one once more.
