# Times at import

## Problem

Release 0.3.0 made values visible before their release in several ways: a known date meant its midnight, a timestamp without a zone meant UTC, and a daily close could only be dated at midnight. It stored an epoch time in a wrong unit in 1970, and `2-Jan-62` in 2062. Its zone rules were the JDK's: Temurin 25 has tzdb 2026a, which puts Vancouver an hour off from November 2026.

## Zone data

| Option | Database | Zones whose offset on 2027-01-05 differs from the JDK's | Outcome |
|---|---|---|---|
| The JDK | 2026a | | Differs between nodes, and ages with them |
| ThreeTen-Backport 1.7.5 | 2026e | 11 | The same API as `java.time`, but older data, and no rules for the ids `UTC` and `GMT` |
| Joda-Time 2.15.1 | 2026f | 13: also `America/Havana` and `Cuba` | Chosen |

Joda-Time only supplies the transitions, from which `TimeZoneRules` builds a `java.time` `ZoneRules`, so gaps and overlaps are handled by the same code as before. It is not installed as the JVM's provider. Calendars hold UTC instants and `XNYS` computes its own offsets, so no flow id depends on the database.

## Decisions

- **A midnight can be a date.** pandas has no date type, so reading only real dates as dates would have left the look-ahead in the most common client. Reading every midnight as the end of its day would delay true midnights silently. A column of local midnights is therefore refused until `--known-time-of-day` says which.
- **Dates before a calendar.** `XNYS` starts in 2015, and extending it would change flow ids. Refusing earlier dates would refuse the daily files in the test data, which are ordinary downloads. They get the calendar's latest closing time, which is late on an early close but not early. Dates after the calendar are refused, because they will be inside its next version.
- **Outliers in 1970** are found over the whole file, not its first chunk. A time from 1971 to 1990, or before 1970, shows that the history is really that long. Columns with a unit are also compared across files and with each other, because exchanges have changed their unit between two daily files.
- **The identity of a vintage.** A file's id was its content, so the third of the vintages 5, 7, 5 would have been skipped. The first attempt added the file's name, which fails for a frame and for a `latest.csv` that is downloaded daily. Under `--repeats revisions`, the id now includes `--known-at`. The cost is that a corrected `--known-at` is another vintage there, and needs `dataset revert`.
