# While a stream reads an imported dataset, `--missing-columns keep` makes the omitted column null

- **Found by:** the live tester, a model.
- **Symptom:** Under a stream, `--missing-columns keep` stored null.
- **Cause:** Columns were filled before the revision was deferred past its predecessor.
- **Fix:** Versions are deferred before their columns are filled.
- **Test:** `RepeatRulesTest.keepsOmittedColumnsOfADeferredRow`.
- **Cost:** None measured.
