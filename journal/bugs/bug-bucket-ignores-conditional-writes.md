# A bucket that ignores conditional writes was accepted

- **Found by:** a reviewer, a model, by reading. A mock server reproduced it.
- **Symptom:** `cluster up --object-store` and `cluster backup` succeeded with a server that ignores `If-Match` or `If-None-Match`. Nothing then fences two owners of one prefix.
- **Cause:** Setup only listed the bucket.
- **Fix:** `ConditionalWrites` writes an existing object again under each false condition, and refuses a server that accepts either. The object store uses a temporary object. A backup uses the head that it has just written, because a leftover object would make its prefix look foreign. Only an accepted write counts, since a bucket at its quota must still serve a restore.
- **Test:** `ConditionalWritesIT`.
- **Cost:** Four more requests at setup, and two for each backup process. A cluster whose bucket is already configured is checked only when `cluster up` gets one of its options.
