# A restored sink took its original's cursor for another cluster's

- **Found by:** a tester (a model), on the fixes of Kafka sinks. It was never released.
- **Symptom:** After a restore of a backup from before the upgrade, `sink resume` was refused.
- **Cause:** The first fix of `sink-continues-cursor-of-other-cluster` drew an id of the catalog at its first use, which that backup lacked.
- **Fix:** That id is gone. Cursors name sessions, and the resume of a restored cluster adopts the cursor's.
- **Test:** `KafkaSinkIT.restoredSinkWaitsForItsResumeAndContinuesAtKafkasCursor` and `copiedSinkWaitsForItsResume`.
- **Cost:** None.
