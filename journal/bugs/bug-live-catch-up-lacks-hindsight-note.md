# `live start --from` did not note hindsight

- **Found by:** the live tester, a model.
- **Symptom:** Only a batch run said that an alias was set after its windows.
- **Cause:** `resolveLiveWindows` did not call `noteHindsight`.
- **Fix:** It does.
- **Test:** `RunDefaultsIT.streamNotesThatAnAliasIsHindsight`.
- **Cost:** None.
