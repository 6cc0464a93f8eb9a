# After a pause, a gateway served a revoked grant

- **Found by:** a tester, a model.
- **Symptom:** In 4 of 20 pauses, a batch that was sent 4.3 s after the revocation was stored, and a subscriber got new windows.
- **Cause:** A cached grant's age counted from when the catalog's reply was processed.
- **Fix:** It counts from the start of the load.
- **Test:** `AccessCacheTest`.
- **Cost:** None.
