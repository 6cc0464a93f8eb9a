# Raising the compaction lag during an outage hid lost records

- **Found by:** a tester (a model), on the fixes of Kafka sources.
- **Symptom:** A source passed records that Kafka had compacted before `min.compaction.lag.ms` was raised or the policy changed.
- **Cause:** Old gaps were judged by the topic's current settings.
- **Fix:** The checkpoint keeps the weakest setting that the source has seen, and applies it to the offsets that the topic had when the source noticed a safer one.
- **Test:** `KafkaContinuityIT.stopsAtUnreadRecordsThatCompactionHasRemoved`.
- **Cost:** A setting that was in force only while the source was down, or only before the upgrade, stays unknown.
