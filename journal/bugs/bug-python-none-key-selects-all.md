# `keys=[None]` selected every key

- **Found by:** a tester, a model, as a lead.
- **Symptom:** The request had no key filter.
- **Cause:** The query encoder omits `None`.
- **Fix:** `list_keys` refuses it.
- **Test:** `test_selects_keys_and_windows`.
