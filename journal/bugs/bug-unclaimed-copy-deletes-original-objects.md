# Two kinds of copy still deleted the original's objects

- **Found by:** a tester, a model.
- **Symptom:** A copy of a 0.4.0 directory, or of a directory that was then renamed, started and deleted objects.
- **Cause:** The first had no claim, and the second looked like a move to another file system.
- **Fix:** A new path with a new inode is refused. The launcher gives a directory without a claim that of the directory which its previous start's options name.
- **Test:** `BucketClaimTest.acceptsRenamedOriginalAndStillRefusesItsCopy` and `ObjectStoreIT.refusesToStartCopyOfItsDirectory`.
- **Cost:** A move to another file system needs the claim files deleted.
