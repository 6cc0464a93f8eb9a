# An image of a cluster's disks deletes the original's objects

Open.

- **Found by:** the developer of `directory-copy-deletes-original-objects`, a model.
- **Symptom:** A copy runs at the path of the stopped original and compacts a dataset. The original's reads then fail with `CORRUPT_DATA`.
- **Cause:** The copy has the original's namespaces, and deletes the objects that it has retired.
- **Attempt:** `BucketClaim` refuses a copy beside its original or on another host. A disk image has the same bytes, inodes and paths, and a stopped original leaves no trace in the bucket, so no check can tell the image from a restart. A file copy at the original's path looks like a replaced disk, which must start. A directory of 0.4.0 has no claim, so its copy is recognized only by the launcher, beside its original.
