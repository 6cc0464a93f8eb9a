# The only store's replaced disk was refused after a bucket had been added

- **Found by:** a lead of an earlier session, by a model. Reproduced.
- **Symptom:** A running cluster with one store was given a bucket. After that store's disk was replaced, `cluster up` failed with "is a copy of".
- **Cause:** Nodes wrote claims only at their start, and only the store had restarted. The only claimed directory therefore had a new inode.
- **Fix:** A running coordinator or store writes its claim once `object-store.json` exists.
- **Test:** `ObjectStoreIT.acceptsReplacedDiskOfOnlyStoreAfterBucketWasAdded`.
- **Cost:** Without a bucket, those nodes look for the file twice a second.
