# Undoing a revert keeps the `--repeats` of the abandoned generation

- **Found by:** the imports tester, a model.
- **Symptom:** After an undone revert, a correction was stored as a separate record.
- **Cause:** The rule and `--sparse` are kept by dataset name, and a revert compared the row counts of different generations.
- **Fix:** Each revert saves these settings in `RevertedSettingsTable`, and restores those of its target.
- **Test:** `RepeatedRowsIT.undoneRevertRestoresTheRepeatsAndSparseOfItsSnapshot`.
- **Cost:** One catalog record for each revert. Undoing a revert of 0.4.0 forgets the rule, which that release did not save.
