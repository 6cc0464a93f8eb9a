# A restored alias named a version without a run

- **Found by:** a tester, a model.
- **Symptom:** Reads of the alias failed with `NOT_FOUND`, also for the windows of its earlier version.
- **Cause:** A backup takes the catalog last, so it can have a move without its version's run. A forced recovery can leave the same state, so a backup that is one cut across the groups would not remove it.
- **Fix:** The first reader of such a move deletes it. The alias then stays at its earlier version, even if the lost one runs again.
- **Test:** `FlowVersionIT.aliasForgetsItsMoveToAVersionWithoutARun`.
- **Cost:** A read of an alias resolves its versions twice.
