# `results explain` omitted the version that `first_release` read

- **Found by:** the engine tester, a model.
- **Symptom:** It listed a correction that the value had not used, and not the original.
- **Cause:** It kept only each record's newest version at the window's as-of time, but a release reads each bar at that bar's own.
- **Fix:** `ReleaseReads` tells whether a release read a version before it was superseded, and the explanation lists those versions apart.
- **Test:** `ProvenanceIT.explainsTheSupersededVersionThatAFirstReleaseRead`.
- **Cost:** The response has the new fields `released_versions` and `released_version_count`.
