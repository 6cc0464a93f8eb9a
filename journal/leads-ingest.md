# Leads about loading and clients

- A file whose known times are all local midnights is refused. It equals a data frame's dates, and `--known-time-of-day 00:00` accepts it.
- `startFile` indexed all of a record's versions again for each file. It now adds only the new ones, and 2,000 vintages of 100 keys import in 0.8 s.
- 32 producers that each add a key like `150.0` in every batch still get 108 batches/s, against 674 with `150`. Such commits advance one version, so that two spellings cannot both be stored, and so succeed one at a time. [Key styles](source-specs.md#key-styles) have since removed that.
- Java's `readWindows` skips a version's gaps. That is the documented `stop_at_cursor`.
- The note on deferred rows suggested `--backfill`, which skips rows that are stored already. It now names `dataset revert` first.
- `NaT` in a nested field raises Arrow's `ValueError`. A frame's nested columns cannot be imported, with or without it.
- An export with one time in 1970 among modern ones is refused like any such file, by reading. It equals a file with a placeholder, and the error says to import those rows on their own.
- Not examined: `NAME@1 --follow` with a `--from` before the version's first window. The manual says that it fails at a gap.
