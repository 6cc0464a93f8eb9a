# Any analyst could read a private dataset's grants

- **Found by:** the access tester, a model.
- **Symptom:** A request that named the current owner succeeded.
- **Cause:** It passed for the repeat of a transfer.
- **Fix:** Only the previous owner may repeat one, until access changes again.
- **Test:** `AccessRulesTest`.
- **Cost:** None.
