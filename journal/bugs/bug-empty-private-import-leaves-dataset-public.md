# An import --private without rows left the dataset public

- **Found by:** a tester (a model), with several users on one cluster.
- **Symptom:** The import succeeded and created nothing. The next import, without flags, created a public dataset.
- **Cause:** The flag was applied only if the dataset existed, and otherwise dropped.
- **Fix:** `DatasetGuard.makePrivate` applies the flag for every request that has no commit, and fails if the dataset does not exist. `feed send --private` had the same fault, and without rows now creates a missing dataset, or makes an existing one private. A first version always opened the producer, which made an imported dataset live.
- **Test:** `PrivacyIT.importWithoutRowsMakesADatasetPrivateOrFails` and `feedWithoutRowsMakesADatasetPrivate`.
- **Cost:** Such a first import now fails. Creating an empty dataset would need a new catalog command.
