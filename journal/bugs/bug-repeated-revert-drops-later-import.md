# A repeated revert without a key dropped later imports

- **Found by:** the known-bugs tester, a model.
- **Symptom:** The repeat succeeded, and an acknowledged row was in no snapshot.
- **Cause:** The gateway generated a new key for each request without one.
- **Fix:** The default key follows from the target. A repeat returns the first result while the dataset is unchanged, and is otherwise refused as ambiguous.
- **Test:** `AbandonedRequestIT.repeatOfARevertWithoutAKeyKeepsALaterImport`.
- **Cost:** A second HTTP revert to one target needs an `idempotency_key`.
