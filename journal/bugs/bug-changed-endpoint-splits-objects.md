# `--s3-endpoint` accepted an empty server

- **Found by:** reading; a tester, a model, reproduced it.
- **Symptom:** The cluster started, and reads of moved blobs failed with `CORRUPT_DATA`.
- **Cause:** Only the bucket and prefix were compared.
- **Fix:** `EndpointCheck` requires the new server to have every object of the old one. Because the file can also be edited, `Mover` uploads nothing to a bucket that has none of the cluster's objects.
- **Test:** `ObjectStoreIT.usesNoServerThatLacksItsObjects`.
- **Cost:** A change of the endpoint lists both servers.
