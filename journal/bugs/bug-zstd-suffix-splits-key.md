# The suffix `.zstd` split a key

- **Found by:** a tester, a model.
- **Symptom:** `ACME.csv.zstd` got that whole name as its key.
- **Cause:** Only `.gz`, `.zst` and `.zip` were removed.
- **Fix:** `.zstd` and `.gzip` are removed too.
- **Test:** `MisreadTest.removesEachSpellingOfACompressionFromAFileKey`.
- **Cost:** A dataset that was loaded from such files gets other keys for later ones.
