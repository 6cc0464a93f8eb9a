# A model that was reverted to `empty` accepted no version

- **Found by:** a tester, a model.
- **Symptom:** `model add` said that the dataset is not a model.
- **Cause:** The revert leaves no columns, and the gateway required a model's schema.
- **Fix:** It also accepts a dataset without rows and columns.
- **Test:** `RepeatedRequestIT.modelThatWasRevertedToEmptyAcceptsAVersion`.
- **Cost:** None.
