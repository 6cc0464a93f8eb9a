# Three seconds of damaged downloads failed a run

**Found by:** the known-bugs tester, a model.

**How it showed:** The run failed with `CORRUPT_DATA` after 3 attempts in 2.5 s, although the object was intact.

**Cause:** A corrupt read was repeated only once, and at once.

**Fix:** With a bucket, `BlobClient` repeats it for 5 s. A reader cannot tell damage in transit from a damaged object, so damage that outlasts all three attempts still fails the run.

**Test:** `ObjectStoreFaultIT.repeatsAReadWhileDownloadsAreDamaged`.

**Cost:** In a cluster with a bucket, a read of a corrupt blob fails 5 s later and downloads it more often.
