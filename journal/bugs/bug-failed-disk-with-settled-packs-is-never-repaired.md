# A failed disk with settled packs was not reported or repaired

- **Found by:** a tester, a model.
- **Symptom:** A minute after a store's disk had failed, none of its copies was replaced, and the status had no warning.
- **Cause:** Loading a settled pack threw before it counted anything, and so did each later scrub. Nothing else noticed a disk that fails at once instead of stalling.
- **Fix:** A pack that cannot be loaded counts in `corrupt_blob_count`, and its blobs are reported as absent to peers. The disk itself is [probed](../failed-disks.md). A blob whose transfer to a reader fails is scrubbed within a second, instead of within the hour.
- **Test:** `SettledPacksTest.keepsItsBlobsThroughFailedReads`, and `StoreNodeTest.replacesACopyThatAReaderCouldNotRead`.
- **Cost:** A reader that disconnects in the middle of a blob makes the store read that blob once more.
