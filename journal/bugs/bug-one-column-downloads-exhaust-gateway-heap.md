# Concurrent downloads of one output ended the gateway

- **Found by:** a tester, a model. No release had it.
- **Symptom:** 32 downloads of one output each, from a result of 600 outputs, exhausted the gateway's heap.
- **Cause:** `PackedWindowWriter` encodes windows later, on other threads, and kept their blobs until a frame of the selected outputs was full. The reader had released the blobs' share of the memory budget by then.
- **Fix:** The reader has its consumer release the blobs of a fetch before it releases their budget. The writer then encodes what it holds.
- **Test:** `ArrowDownloadTest.referencesNoBlobAfterItsRelease`. It uses the new method, so only the tester's script was seen to fail.
- **Cost:** The encoding threads drain once for each fetch. That was not timed.
