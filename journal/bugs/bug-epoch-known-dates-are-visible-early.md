# Known dates that were written as epoch numbers were visible early

- **Found by:** a tester, a model, with [the case of `known_at`](bug-known-at-midnight-is-visible-early.md).
- **Symptom:** pandas' `to_json` writes a release date as epoch milliseconds. The row was then known from midnight in UTC, before its release. A midnight in a file name did the same.
- **Cause:** Only local midnights in a column were refused, because a delivery of one vintage has the same bytes as an hourly delivery at midnight.
- **Fix:** `KnownMidnightCheck` also refuses epoch midnights, and those of a file name or `--known-at`. A file with a single midnight passes if another file of the import has a time of day, or if the dataset has one and the recorded flags show that it was not assumed. A source that changes from times to dates, one date a file, cannot be told from an hourly one.
- **Test:** `KnownMidnightIT`.
- **Cost:** A source whose known times are all real midnights needs `--known-time-of-day 00:00`, as does an intraday source whose very first delivery is at midnight. The catalog has one more query, `ListImportedFiles`.
