# An unchanged vintage is refused if the dataset only remembers `--repeats revisions`

- **Found by:** the imports tester, a model.
- **Symptom:** An equal file with another `--known-at` was refused for its flags.
- **Cause:** The file's id depended on the stated rule alone.
- **Fix:** `ImportRules` resolves the rule first. `FileSelection` also looks up the id under the other rule, so a stored vintage is still found.
- **Test:** `RepeatedRowsIT.importsAnEqualVintageUnderTheRememberedRepeats`.
- **Cost:** None.
