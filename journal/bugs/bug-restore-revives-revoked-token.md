# A restore revived a revoked token

- **Found by:** the known tester, a model.
- **Symptom:** A token gave HTTP 401 before it, and 200 after it.
- **Cause:** The surviving state lacked the revocation.
- **Fix:** The log entry that starts the catalog's token epoch also voids all users' tokens. `--keep-tokens` undoes that for this epoch alone.
- **Test:** `DisasterRecoveryIT.restoreVoidsTokensUnlessTheOperatorKeepsThem` and `UserTokenEpochsTest`.
- **Cost:** Users need new tokens afterwards, and a gateway makes one more read when it loads the users.
