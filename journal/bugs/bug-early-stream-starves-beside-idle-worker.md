# A stream alternated between two full workers beside an idle one

**Found by:** a tester (a model) of live streams and the scheduler.

**Symptom:** Two streams outgrew the estimates of their submission, and a third was placed only on their workers.

**Cause:** The scheduler counted only estimates, and learned nothing from a refusal.

**Fix:** From feature level 0.7.0, a worker reports each stream that has asked for more than its estimate, whether granted or not. The scheduler counts that size for the stream and its standby.

**Test:** `PlacementTest.placesStreamsByTheirReportedSizes`.

**Cost:** Each progress report is a few bytes longer.
