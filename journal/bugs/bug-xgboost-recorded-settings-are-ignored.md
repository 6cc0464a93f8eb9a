# Some XGBoost files scored differently, although they showed why

- **Found by:** a developer, a model, who compared about 430 files of XGBoost 1.5.1 to 3.4.2 and LightGBM 3.2.1 to 4.7.0 with their own predictions. Every accepted LightGBM file agreed.
- **Symptom:** Scores were off by up to 3.1 for `missing=0` or `-999` in 1.5.1 and 1.7.6, by 1.4 for a pandas `category` column, and by 0.82 for a logistic `base_score` of 1e-8 in 3.4.2. A monotone model of 3.4.2 with `split_condition=-Infinity`, and forests of 1.5.1, were refused.
- **Cause:** The reader ignored the attributes `scikit_learn` and `best_ntree_limit`, and `feature_types`. From 3.2 on, XGBoost clamps a probability to 1e-6 before it takes the logit.
- **Fix:** A model has a `missing_value`. The logit follows the release that wrote the file. Infinite conditions and those forests are read. Categorical splits with a data frame's names and types are refused, and so are estimator parameters from which XGBoost dropped `missing`.
- **Test:** `TreeModelTest`, from `appliesTheRecordedMissingValue` to `refusesCategoriesOfADataFrameWithoutTheirCodes`.
- **Cost:** Model format 3, only with a `missing_value`. A named model trained on plain codes with the types `float` and `c` must be saved with `q` and `c`. Stored versions keep their scores.
