# The upgrade voids the Parquet URLs of a restored cluster

This is a deliberate cost of [another fix](bug-parquet-url-survives-restore-in-place.md), and the changelog has its upgrade step.

- **Found by:** a tester, a model.
- **Symptom:** After `cluster upgrade`, the URLs that a once-restored cluster of 0.6.0 had issued give HTTP 401.
- **Cause:** From feature level 4 on, a URL's signature covers the catalog's history. A signature of 0.6.0 does not say whether it precedes the restore, which must void it.
- **Test:** None.
