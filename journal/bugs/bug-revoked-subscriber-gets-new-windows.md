# A slow subscriber outlasted its revocation

- **Found by:** the access tester, a model.
- **Symptom:** It received windows that were published later.
- **Cause:** Access was checked only between some pages.
- **Fix:** It is checked before a window or a write of a download, if the last check is 500 ms old.
- **Test:** `IndirectAccessIT.revocationEndsTheResponseOfASlowReader`.
- **Cost:** A long download depends on the catalog.
