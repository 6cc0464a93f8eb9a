# An abandoned import or `model add` overrode a later correction

- **Found by:** the history tester, a model.
- **Symptom:** A request that a proxy had delayed hid the corrected file, which had the same known time and was acknowledged meanwhile.
- **Cause:** Only a revert superseded an import, but the order of appending decides between equal known times.
- **Fix:** A model's known time is a target of the request fence. An import claims its dataset before the commit if it would hide a row with the same known time that was stored since its arrival.
- **Test:** `AbandonedRequestIT.delayedImportDoesNotHideALaterCorrection` and `delayedModelDoesNotReplaceALaterVersion`.
- **Cost:** An import reads the catalog once more. Of two overlapping imports that give one version different values, the earlier can fail with `TIMEOUT`, which clients retry.
