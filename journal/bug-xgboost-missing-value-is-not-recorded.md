# XGBoost's `missing=` and some pandas categories are not in its file

- **Found by:** the access tester, a model.
- **Symptom:** A model trained with `missing=0` predicts 30 for the value 0, and Fenceline 10.
- **Cause:** XGBoost loses the setting when it saves. In 2.1.4 and 3.4.2 the file has the bytes of a model trained on NaN, and after loading it both `XGBRegressor` and `Booster` predict 10. In 2.1.4, a frame of only `category` columns gives the bytes of a model trained on codes, and the loaded model reads numbers as codes.
- **Fix:** None in the code: Fenceline scores these files as XGBoost does after loading them, and the manual says so. Every client takes only a file, never a trained object. Files that show either setting are [scored with it or refused](bug-xgboost-recorded-settings-are-ignored.md).
- **Test:** `TreeModelTest.matchesThePredictionsOfTheLibraries` with `expected_reloaded.json`. Both releases predict exactly its values.
- **Cost:** None.
