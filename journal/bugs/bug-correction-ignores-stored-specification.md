# A correction ignored the stored specification

- **Found by:** a tester, a model.
- **Symptom:** With `--known-at` or a column `known_time`, a correction lost the stored `--event-time-shift` and `--null-value`, and replaced the previous bar.
- **Cause:** A specification matched only if the file had its source of known times. Without a match, the file was read without flags.
- **Fix:** `SpecMatcher` drops only the flags for known times, and the reading without flags is no longer a fallback.
- **Test:** `SourceSpecIT.readsACorrectionWithAColumnOfKnownTimesByTheOtherFlags`, and `SecondDeliveryIT`.
- **Cost:** A correction with all the default columns needs `--spec` if the flags move its rows, because it [could be cut from an export](bug-export-saved-with-index-is-shifted-again.md).
