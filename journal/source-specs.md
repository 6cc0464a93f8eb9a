# One stored specification for each source

## Problem

Each import needed all of its flags again, so a daily job that lost `--event-time-shift` stored other times without a word. Ordinary files were refused: footers, holiday rows, months, empty parts of a key. And the check of key spellings let only one commit with new keys succeed at a time.

## Where a specification is stored

| Option | Why not, or why |
|---|---|
| A catalog table, written by the import's commit | It needs a new command, and rules for backfills, reverts and undone reverts |
| A registry entry with the flags | After a revert that corrects wrong flags, the wrong ones would stay |
| **A registry entry that names an imported file** | The catalog already records each file's flags in the commit, by generation. A specification counts while the dataset has its file, so reverts and backups need no code. A dataset of 0.5.0 gets its default from the same records |

The entry is written after the commit. If a gateway dies between the two, the default is derived from the files, and a repeated import stores a named one.

## When it applies

Merging an import's flags with the stored ones was the first plan. It would silently give a second vendor's files the first vendor's `--event-time-shift`, in scripts that worked with 0.5.0. Ignoring the specification whenever a flag is given breaks every error's remedy, such as `--null-value`. So a flag for the key or a time replaces the specification, and any other extends it. Only `--spec` changes what is stored, because a single correction in another time zone must not become the rule. A tester, a model, then found that the default still read a file after its vendor had changed the order of day and month, and the user had given the new flags once. Such flags are now stored under a second name, which makes the next import ask.

## Key styles

A dataset with a key such as `150.0` had to compare every new key, under a version that each such commit advanced. Its registry entry now holds the [styles](../docs/formats/ingest.md#key-spellings) that all its keys have in common. Two keys of one style cannot be spellings of each other, so their commits neither read segments nor conflict. A dataset that mixes styles, or that had a second generation before it got them, is still compared key by key.

## Decisions on inputs

- **A period needs `--period`.** `2024-01` is also what a truncated file ends with, and its start would make a month's value known before the month is over.
- **`--footer-rows` refuses a footer that looks like data.** With a stored specification, a delivery without its footer would otherwise lose its last row.
- **An empty column has no type yet,** as in feeds. Changing the type of a stored column would fail the streams that read it.
- **Avro's own reader is not used,** only its schema parser and decoder. It allocates whatever length a damaged record states, unless a system property limits the whole process.
- **DuckDB's sniffer was not tried.** The delimiter and header are found by the event time's name, which involves no guess, and the types are already stored as the dataset's schema.

Of 72 generated variants of a file with a holiday row and a footer, none was misread. Sixteen were refused with their line or cause, among them a holiday row that had a value in an added column.

## What is left

- The 1,300 lines that examine each file are still there. They hold refusals that 0.5.0 promises, and a specification does not yet store what they found: the delimiter, the header's row, and whether known midnights are dates (`StoredKnownTimes`).
- A column of zeros in text is `float64` for good, so later codes or large ids need a new dataset. In Parquet, integer zeros widen only with `--type`.
- Only `feed send` and `kafka add` take `--spec`. A producer in Python, Java or HTTP must pass the listed `options`, and the feed routes do not skip holiday rows.
- `RemedyTest` applies 52 remedies that are flags, on text files. Nothing checks that a new error has a case, and remedies for Parquet, calendars and rows of 0.4.0 are not in it.
- A ZIP archive of several files, header records in JSON Lines, Protobuf, and references between Avro schemas are not read. Avro was tested with a stub registry, and not through a broker.
- Choosing a specification scans a JSON Lines file once more.
- Nothing here was timed. The commits of keys with one style no longer advance the version (`KeySpellingIT`), but the 32 producers were not run again.
- The import of 100 million Parquet rows was neither changed nor timed, so the target of half of 0.5.0's time is not met. [Its profile](import-speed.md#distance-left) has no part above a third of the CPU time, and the disk is a second bound. The next step is to write the segments of time-ordered files while later rows are read. Compare with `generate_ticks.py intraday FILE` and `bin/benchmark ImportBenchmark FILE`.
