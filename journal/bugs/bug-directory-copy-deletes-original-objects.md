# A copy of the cluster directory deleted the original's objects

- **Found by:** reading; a tester, a model, reproduced it.
- **Symptom:** After the copy compacted a dataset, the original's reads failed with `CORRUPT_DATA`.
- **Cause:** A copy has the original's namespaces and tokens, and deletes the objects that its own state declares dead.
- **Fix:** `BucketClaim` records the host, path and inode of each coordinator's and store's directory, for each bucket and prefix. A node refuses to start while the recorded directory exists elsewhere, or if its inode has changed with its host or path.
- **Test:** `ObjectStoreIT.refusesToStartCopyOfItsDirectory` and `BucketClaimTest`.
- **Cost:** A directory that is moved to another host or file system needs one file deleted. [A disk image](bug-disk-image-deletes-original-objects.md) is not detected.
