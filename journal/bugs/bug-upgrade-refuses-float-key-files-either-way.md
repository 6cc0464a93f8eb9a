# A dataset with float keys from 0.4.0 refused its next delivery

- **Found by:** a tester, a model. Its script was lost, so the case was rebuilt from its name.
- **Symptom:** A Parquet file with float keys was refused without `--type`, although the dataset had that spelling. With `--type`, the earlier files of the same command have other flags, and are refused.
- **Cause:** The fix of float keys asked for `--type` whatever the dataset held.
- **Fix:** Without `--type`, floats and timestamps are spelled as in 0.4.0 if a stored key has such a spelling. The refusal of other flags now says that the file can be left out.
- **Test:** `KeySpellingIT.typedKeyNeedsNoTypeIfTheDatasetHasItsSpelling`.
- **Cost:** `feed send` converts on the client, which lacks the stored keys, so it still needs `--type`.
