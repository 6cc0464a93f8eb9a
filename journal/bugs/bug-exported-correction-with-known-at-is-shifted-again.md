# An exported row that was corrected with `--known-at` was shifted again

- **Found by:** a tester, a model.
- **Symptom:** The correction replaced the next bar.
- **Cause:** Rows that were cut from an export were recognized only by a column `known_time` that their source lacks.
- **Fix:** A specification records whether its file had `record_id`. A file that has gained it beside `symbol` and `event_time` is refused if the flags would change an export. Rows that have lost their record ids too are the same bytes as the source's own correction, and are still read by its flags.
- **Test:** `SourceSpecIT.asksWhetherAFileThatHasGainedRecordIdsWasCutFromAnExport`.
- **Cost:** A source that really adds `record_id` needs `--spec` for its deliveries.
