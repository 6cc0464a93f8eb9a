# A retained run that extended an expired one was never evicted

- **Found by:** a tester (a model).
- **Symptom:** All bytes of the second run stayed, and counted toward its owner's quota.
- **Cause:** One blob held evicted and new windows, and so became two publications. Only a publication that was a whole blob could be evicted.
- **Fix:** `SplitBlobTable` counts the publications of such a blob, and the eviction of the last one retires it. That also frees the blob of a commit that overlapped another. The blobs that 0.6.0 has split have no count, and stay.
- **Test:** `RetentionModelTest` and `RetentionIT.rerunOverEvictedAndNewWindowsIsEvictedAndRestored`.
- **Cost:** One record for each such blob, from feature level 4 on.
