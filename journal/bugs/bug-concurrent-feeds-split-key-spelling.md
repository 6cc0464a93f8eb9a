# Two writers stored two spellings of a new key at the same moment

- **Found by:** the developer of [the spelling check](bug-key-spelling-still-depends-on-format.md), a model.
- **Symptom:** Two feeds sent each key's first row at once, as `700` and `700.0`. All 20 keys were stored twice.
- **Cause:** A gateway checked a batch's keys before its commit, and the catalog holds no keys.
- **Fix:** Imports and appends name the `KeySetVersion` that they checked. The catalog refuses an older one, and `CheckedKeys` checks again. Only a dataset with spellings like `700.0` advances that version, and only for new keys.
- **Test:** `KeySpellingIT.comparesAKeyThatWasStoredAfterTheCheck`. Its four cases with two spellings fail if the catalog ignores the version.
- **Cost:** In such a dataset, concurrent batches with new keys repeat their commits.
