# `model add` recommended an option that it lacks

- **Found by:** a model, by reading.
- **Symptom:** A version behind the frontier was refused with the remedy `--backfill`.
- **Cause:** The gateway passed on the catalog's message for imports.
- **Fix:** It names a later `--known-time` and `dataset revert`.
- **Test:** `RepeatedRequestIT.versionBehindTheFrontierNamesARemedyForModels`.
- **Cost:** None.
