# A copy at the original's path deleted its objects

- **Found by:** the developer of `directory-copy-deletes-original-objects`, a model.
- **Symptom:** A stopped cluster's directory was renamed, and a copy started at its path. A compaction deleted the original's objects. By reading, a cloned virtual machine did the same.
- **Cause:** `BucketClaim` took each copied directory for a replaced disk, and each cloned volume for a reattached one.
- **Fix:** A node refuses to start if all coordinators and stores are on its host, and all their claimed directories have new inodes. It also refuses if both its host name and its machine id have changed. The error names the file to delete.
- **Test:** `ObjectStoreIT.refusesCopyOfAllNodesAtTheOriginalPath` and `BucketClaimTest`. No real virtual machine was cloned. `DiskImage` now keeps the directories' inodes, so that its tests still reach the owner markers.
- **Cost:** With a bucket, replacing the disk of a single-host cluster, or attaching a volume to another machine, needs a file deleted. [Some images](bug-disk-image-deletes-original-objects.md) are not recognized.
