# A file copy of several hosts started with the original's bucket

- **Found by:** the developer of `recognizable-image-deletes-original-objects`, a model.
- **Symptom:** The files of all hosts were copied to the same paths and host names. The copy started, and so could delete the original's objects.
- **Cause:** Each host took its copied directories for a replaced disk.
- **Fix:** In `BucketClaimGuard`, such a node starts its role only once another coordinator or store answers that it has its original directory. It exits once all have answered that none has. A node without a claim writes one only after it has reached a quorum, so a copy's new node is no original.
- **Test:** `BucketClaimIT`, on three loopback addresses of one machine.
- **Cost:** A host with a replaced disk waits for one intact node, and only its log says so. A move of all hosts at once needs the claim files deleted. There is one more internal request. [Some images](bug-disk-image-deletes-original-objects.md) are not recognized.
