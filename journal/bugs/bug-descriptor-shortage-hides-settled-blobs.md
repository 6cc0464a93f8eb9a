# A brief shortage of file descriptors made stores forget intact blobs

- **Found by:** a tester, a model.
- **Symptom:** After 20 s at their limit of open files, stores answered `BLOB_NOT_FOUND` for intact results until they were restarted.
- **Cause:** `SettledPacks` took every `IOException` for damage. If the index file and the pack both failed to open, it loaded the pack as empty.
- **Fix:** Only a complete scan or a missing pack file can show that a blob is gone. Otherwise the pack stays settled, the operation gets `UNAVAILABLE`, and the next one tries again. A pass over the settled packs keeps such a pack as unread, so a drain or `check-stop` cannot succeed without it.
- **Test:** `SettledPacksTest.keepsItsBlobsThroughFailedReads`.
- **Cost:** A pack whose index and headers are both unreadable is scanned again in each round of repair. No format changes.
