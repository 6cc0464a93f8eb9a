# A truncated object looked like an outage

- **Found by:** the operator tester, a model.
- **Symptom:** Reads failed with `UNAVAILABLE`, and the status had no warning.
- **Cause:** A short response and HTTP 416 were mapped like a broken connection.
- **Fix:** `Bucket.readRange` gives `CORRUPT_DATA` for HTTP 416, or a declared length below the requested one, and the reader counts the object as damaged.
- **Test:** `ObjectStoreIT.reportsTruncatedObjectAsCorrupt`.
- **Cost:** None.
