# A Kafka source stalled for good at late records whose check was slow

- **Found by:** a tester (a model), on clients and connectors.
- **Symptom:** With 400 MB of history in a bucket that sent 30 MB/s, 40 late records failed again every 12 s.
- **Cause:** The check outlasted the producer's lease, and each segment's load had the 2 s that suit a waiting client. A retry started from the first segment.
- **Fix:** A session renews its lease after the check, which grants it again if it has expired. A source waits 30 s for a segment.
- **Test:** The bug's script. `StoredRecordReaderTest.waitsForASlowSegmentWithinItsOwnTimeout` covers the timeout, and no test covers the renewal.
- **Cost:** During a check that outlasts the lease, results name the source as silent.
