# An XGBoost model of only category columns scored each sector as another

- **Found by:** a tester, a model.
- **Symptom:** The sectors 1 to 4 were read as the codes 0 to 3.
- **Cause:** A file without recorded categories was taken for a data frame's only if it also had a numeric type.
- **Fix:** Feature names with only the type `c` are refused too, since a data frame gives exactly that. A model that was trained on codes is saved without its names.
- **Test:** `TreeModelTest.refusesCategoriesOfADataFrameWithoutTheirCodes`.
- **Cost:** Such a model loses the check of its feature order.
