# A repeated model add --private left the model public

- **Found by:** a tester (a model), with several users on one cluster.
- **Symptom:** The command succeeded, and a reader without a grant exported the trees.
- **Cause:** The repeat of a sealed model without feature names returned before the commit that applies the flag.
- **Fix:** That path calls `DatasetGuard.makePrivate`.
- **Test:** `PrivacyIT.repeatOfASealedModelMakesItPrivate`.
- **Cost:** None.
