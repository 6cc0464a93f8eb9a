# A LightGBM model with an ordered pandas category is accepted and scored wrongly

- **Found by:** the access tester, a model
- **Trigger:** LightGBM 4.7.0 is trained with its defaults on a data frame with an ordered `category` column, such as a rating or the result of `pd.qcut`. LightGBM maps the column to its codes, records `pandas_categorical:[[1, 2, 3]]`, and splits it as a number. An unordered column with `categorical_feature=[]` does the same. No fault.
- **Symptom:** `model add` accepts the file. The flow's raw values are compared with thresholds on the codes, so the run publishes [20, 30, 30] where LightGBM predicts [10, 20, 30]. With a model of 6 features, 309 of 400 scores were wrong. There is no note.
- **Cause:** The mapping was refused only if a tree had a categorical split, and an ordered category has numeric splits.
- **Fix:** Every uploaded file with a `pandas_categorical` mapping is refused. Stored versions are not read again, and keep their scores.
- **Test:** `TreeModelTest`, the case of `lightgbm_regression.txt` with `categorical:[[7]]`.
- **Cost:** A model whose category column no tree uses is refused too.
