# An early-stopped XGBoost model is scored with all its trees

- **Found by:** the journal or the manual; reproduced by the known tester, a model.
- **Trigger:** plain use. A model file has 3 trees and the attribute `best_iteration` 0. The script writes that file by hand, and does not run XGBoost.
- **Symptom:** the score 111 of all trees, without a note.
- **Cause:** The reader ignored `best_iteration`. `Booster.predict` ignores it too, but the scikit-learn interface does not, so the file is ambiguous.
- **Fix:** A file with trees after its `best_iteration` is refused, and the message gives the call for each meaning.
- **Test:** `TreeModelTest`, the case with `best_iteration`, and `acceptsModelThatEndsAtBestIteration`. Files of XGBoost 2.1.4 were refused as stopped, and accepted after either call, also with `dart` and `num_parallel_tree`.
- **Cost:** Such a model must be saved again.
