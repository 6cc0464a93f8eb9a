# Imports misordered or hid values beside rows that 0.4.0 had deferred or compacted

- **Found by:** a tester of revisions, a model.
- **Symptom:** An overlapping delivery was refused. A correction was refused too, and `--backfill` stored it as the older version. A backfill stored repeated records again. An earlier row's value stayed hidden behind a compacted revision that had omitted the column.
- **Cause:** 0.4.0 kept neither a deferred row's known time in its file, nor the columns that a row omitted. The first fix inferred such rows from the current hold, which a backfill ignores and a later stream replaces.
- **Fix:** `LegacyRowRegistry` records the row count and the held range of each dataset at the upgrade. Repeats of rows in that range match by value, if the stored row is known later. An import is refused if its result depends on an unknown order, or on whether a null was omitted.
- **Test:** `RepeatRulesTest.refusesOnlyTheBackfillWhoseOrderIsUnknown` and the five tests after it. Two older cases now use fractional seconds for rows of 0.4.0: a deferred time is a clock's reading in nanoseconds, so a whole second counts as the file's own, and backfills before it are accepted. That misjudges about 2 in a billion deferred times, or 1 in a million with a clock of microseconds.
- **Cost:** Those refusals. Three cases remain, because the stored rows equal ordinary ones. 0.4.0 forgot the held range when a stream followed a seal past it, or when the dataset became live for good. A value that its `--missing-columns keep` copied counts as stated. Under `--overlap skip`, a separate record that equals a deferred one counts as its repeat.

Release 0.6.0 [no longer matches by value](bug-rows-of-0-4-0-lack-provenance.md).
