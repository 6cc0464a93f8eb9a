# An upgrade stopped a healthy Kafka source with nested fields

- **Found by:** a tester, a model.
- **Severity:** broken promise, low. Nothing is lost, but streams publish without the topic's records until an admin adds the source again.
- **Promise:** K3 (an absent value is null), K4 (only names that no record has had), O22. The changelog has no step for it.
- **Trigger:** A source of 0.4.0 has `--columns trade.price,trade.size`, and has stored both. The first record after the upgrade omits `trade.size`, and has `trade.side` like all records. The source stops, also with `--skip-invalid`: "no record has had 'trade.size'", which is false. By reading, a rare nested `--deleted` field with a similar sibling always triggers it.
- **Cause:** 0.4.0 put no nested names into `KafkaCheckpoint.seenFields`, and `OptionalFields.checkSpelling` now takes their absence as proof. The dataset's schema has the column.
- **0.4.0:** no; only the upgrade shows it.
- **Fix:** If the release of the source's last batch did not track a field, that field counts as seen when the dataset has its column. That covers the nested fields of 0.4.0, and all fields of version 1. A nested `--deleted` or `--known-time` field has no column, so nothing shows whether it is rare or misspelled. Assuming the first could store deletions as rows, so such a source still stops, and the changelog has the step.
- **Test:** `RemovedSourceIT.continuesAnEarlierCheckpointWhenARecordOmitsAStoredField`.
