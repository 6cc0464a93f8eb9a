# Two writers can store two spellings of a new key at the same moment

Open.

- **Found by:** the developer of [the spelling check](bug-key-spelling-still-depends-on-format.md), a model.
- **Symptom:** One feed sends a key's first row as `700` while another sends it as `700.0`. Both are stored, and later rows of both pass.
- **Cause:** A gateway checks a batch's keys before its commit, and the catalog holds no keys.
- **Considered:** No fix was built. Refusing the commit after any concurrent append would be exact only for datasets that already have such spellings, and that scheme made [partial batches](bug-concurrent-producers-bypass-omitted-column-check.md) ten times slower under contention. A complete fix needs a version of the dataset's key set in the catalog, which both imports and appends compare and advance.
- **Test:** `known-bugs/concurrent-feeds-split-key-spelling`.
