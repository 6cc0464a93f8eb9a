# XGBoost's `missing=` and some pandas categories are not in its file

- **Found by:** the access tester, a model.
- **Symptom:** A model trained with `missing=0` predicts 30 for the value 0, and Fenceline 10.
- **Cause:** XGBoost loses the setting when it saves. In 2.1.4 and 3.4.2 the file has the bytes of a model trained on NaN, and after loading it both `XGBRegressor` and `Booster` predict 10. In 2.1.4, a frame of only `category` columns gives the bytes of a model trained on codes, and the loaded model reads numbers as codes.
- **Fix:** Until 0.5.0, only the manual said so. Now `model add` refuses a file without `missing=` until the request states it, and refuses a value that contradicts the file. A default of NaN was rejected, because nothing in the file tells the two models apart. Python reads the value from an estimator, except NaN, which is also what `load_model` leaves. The categories remain open: files that show them are [refused](bug-xgboost-recorded-settings-are-ignored.md).
- **Test:** `TreeModelTest.refusesAnXgboostFileWhoseMissingValueIsUnknown`, `ExamplesIT.xgboostFileNeedsItsMissingValue` and `test_models.py`, which imitates XGBoost's objects. In one trial with XGBoost 2.1.4, an early-stopped estimator and a booster with `missing=0` agreed to 4e-7, and the booster was off by 1.5 with NaN.
- **Cost:** Scripts that add XGBoost files need one more option. With NaN the stored text is the same as before, so adding a file again is still a repeat.
