# A midnight among other times of day was refused as a possible date

- **Found by:** a tester, a model, as a lead.
- **Symptom:** 4-hour bars with `--event-time-shift 4h` were refused on a daylight-saving day. So was a file whose first 100,000 rows were known at midnight and whose last was not.
- **Cause:** One check looked at a single cell, and the other at the first chunk.
- **Fix:** An event time is no date if its chunk has a time of day, and a known time is none if its file has one. A file or feed batch of midnights alone equals a column of dates, so it still needs offsets or `--known-time-of-day 00:00`.
- **Test:** `TimeImportTest.shiftsAMidnightAmongTimesOfDayByElapsedTime` and `acceptsKnownMidnightsBeforeATimeOfDayInALaterChunk`.
