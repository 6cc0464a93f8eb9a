# A transferred large model stayed in its former owner's quota

- **Found by:** the operator tester, a model.
- **Symptom:** After `dataset update MODEL --owner`, the trees of a model of over 25,000 nodes still count for the former owner, and not for the new one.
- **Cause:** An attachment stores the name of a user, but not the models that use it.
- **Fix:** `model add` records the dataset in the attachment, which then counts toward that dataset's current owner. A transfer reads the model's versions and links those of earlier releases. Trees that several models share count once, for the first model, as they did for its first owner.
- **Test:** `LargeModelIT.transferMovesTheTreesOfRevertedVersionsToTheNewOwner` and `transferMovesTreesThatAnEarlierReleaseStored`.
- **Cost:** One catalog write for each large version. Trees that an earlier release stored and that a revert has dropped stay with the user who added them.
