# `--s3-endpoint` accepted an incomplete copy

- **Found by:** a tester, a model.
- **Symptom:** With new keys in place of the old ones, a server that lacked an object was accepted, and reads failed.
- **Cause:** If the old server could not be listed, any object on the new one sufficed.
- **Fix:** The change is then refused, with its remedies.
- **Test:** `ObjectStoreIT.usesNoServerThatLacksItsObjects`.
- **Cost:** If a server's old address is gone, the operator edits `object-store.json`.
