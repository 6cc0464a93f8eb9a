# One stored specification for each source

## Problem

Each import needed all of its flags again, so a daily job that lost `--event-time-shift` stored other times without a word. Ordinary files were refused: footers, holiday rows, months, empty parts of a key. And the check of key spellings let only one commit with new keys succeed at a time.

## Where a specification is stored

| Option | Why not, or why |
|---|---|
| A catalog table, written by the import's commit | It needs a new command, and rules for backfills, reverts and undone reverts |
| A registry entry with the flags | After a revert that corrects wrong flags, the wrong ones would stay |
| **A registry entry that names an imported file** | The catalog already records each file's flags in the commit, by generation. A specification counts while the dataset has its file, so reverts and backups need no code. A dataset of 0.5.0 gets its default from the same records |

Release 0.6.0 wrote the entry after the commit. It is now [part of the commit](one-specification-for-each-file.md), and the rules for selecting a specification and for feeds have changed too.

## When it applies

Merging an import's flags with the stored ones was the first plan. It would silently give a second vendor's files the first vendor's `--event-time-shift`, in scripts that worked with 0.5.0. Ignoring the specification whenever a flag is given breaks every error's remedy, such as `--null-value`. So a flag for the key or a time replaces the specification, and any other extends it. Only `--spec` changes what is stored, because a single correction in another time zone must not become the rule. A tester, a model, then found that the default still read a file after its vendor had changed the order of day and month, and the user had given the new flags once. Such flags are now stored under a second name, which makes the next import ask.

## Key styles

A dataset with a key such as `150.0` had to compare every new key, under a version that each such commit advanced. Its registry entry now holds the [styles](../docs/formats/ingest.md#key-spellings) that all its keys have in common. Two keys of one style cannot be spellings of each other, so their commits neither read segments nor conflict. A dataset that mixes styles, or that had a second generation before it got them, is still compared key by key.

`bin/benchmark NewKeyBenchmark CLIENT_JSON` has 32 producers add a key in every batch, for 5 s after a warm-up. These are batches a second in three alternating runs, each on a new cluster with 8 vCPUs and a shared disk. The second row is measured later, on warmer nodes.

| Keys | 0.5.0 | Now |
|---|---|---|
| `ES:150` | 577, 632, 693 | 506, 633, 546 |
| `ES:150.0` | 57, 58, 57 | 715, 897, 793 |

## Corrections

A tester, a model, found that `--known-at` dropped a specification with `--known-delay`, although the error for a revision recommends that flag. The correction was stored at the unshifted time, with its null marker as a price. `--known-at` now replaces only the specification's known times, and stores nothing.

## Feeds

| Option | Why not, or why |
|---|---|
| The client lists the specifications, and sends their options | It was built first. A producer's role cannot read, so it failed for the very tokens that feeds use, and each client needs the logic |
| A batch without flags always takes the default | A producer of 0.5.0 that sends shifted times would have them shifted twice |
| **The gateway resolves a name, or looks for a match only after it has refused a batch** | Batches that worked keep their meaning, and need no further query. A batch by a specification costs three queries, which was not timed |

## Columns of zeros

| Option | Why not, or why |
|---|---|
| Leave zeros without a type, as nulls are | A flow could not read the column, and 0 is a real dividend |
| Change the type in the catalog, and convert in each reader | Three decoders of the engine take "has a dictionary" for "is a string". A running stream would read codes as numbers |
| **Rewrite the column's segments into a new generation** | No reader changes, and streams, snapshots and reverts treat it as a backfill. It needs one command, `ChangeColumnTypes`, which is a compaction into a new generation |

The change is its own commit, after the files have been converted once. The import then starts again and compares its rows with the converted ones, so the rules for repeats need no case for it. Only the two number types change without `--type`: an unknown marker such as `withheld` must not turn a column into text.

In one trial, each of 78 datasets got five concurrent imports, of which two changed the type, while gateways, coordinators and a store were killed 11 times. Every export had exactly the acknowledged rows, and every earlier snapshot was unchanged. Three such datasets were also equal after a backup and a restore. A change of segments that have moved to a bucket was not tried.

## Decisions on inputs

- **A period needs `--period`.** `2024-01` is also what a truncated file ends with, and its start would make a month's value known before the month is over.
- **`--footer-rows` refuses a footer that looks like data.** With a stored specification, a delivery without its footer would otherwise lose its last row.
- **An empty column has no type yet,** as in feeds. Changing the type of a stored column would fail the streams that read it.
- **Avro's own reader is not used,** only its schema parser and decoder. It allocates whatever length a damaged record states, unless a system property limits the whole process.
- **Avro is read as JSON text,** which lost its types: the string `+12` became a number, and the double -1 missed `--null-value=-1`. A tester found the first, and the test through a real broker the second. The converter now reports its string fields, and markers match by value.
- **DuckDB's sniffer does not replace the header search or the inference.** On the variants below, version 1.5.1 read `1/3/2024` as March 1, missed the header below title rows, kept a total as a row, and made prices text for one `n/a`. It read the CUSIP `26875E101` as a number, and two ids of 20 digits as one double. It raised no error for any of these.

Of 72 generated variants of a file with a holiday row and a footer, none was misread. Sixteen were refused with their line or cause, among them a holiday row that had a value in an added column. Of 72 variants of a second delivery, read by the specification with a change of type, none was misread and 14 were refused with their cause. As a feed's batch without flags, 15 were.

`RemedyTest` applies 101 remedies. It also reads the string constants of the importer's classes, and fails for a sentence with a flag that no case produces. Notes are exempt, and so are ten texts that need a cluster, a feed or millions of rows. Integration tests have seven of those.

## Why the checks of each file stay

The review expected a specification to replace about 1,300 lines. It replaced none:

| Code | Lines | Why it stays |
|---|---|---|
| Header search, type inference, identifiers, ambiguous points | 740 | The first import needs all of it. Later ones no longer infer the types of known columns. A stored delimiter or header row would refuse a file that was saved again with semicolons or a title, which is read correctly now |
| Checks of midnights and epoch times | 395 | They refuse look-ahead in the file at hand. Only `StoredKnownTimes`, 50 lines, searches earlier files, and datasets of 0.5.0 need it |
| Key spellings | 860 | The styles bypass the comparison. It still serves datasets that mix styles, which 0.5.0 accepts, and gives older datasets their styles |

## What is left

- The checks above can only be deleted together with promises of 0.5.0.
- The [inputs with two valid readings](silent-misreads.md#what-cannot-be-fixed) remain.
- Feeds do not change the type of a column of zeros.
- A change of type is not part of the history check.
- A ZIP archive of several files, header records in JSON Lines, Protobuf, and references between Avro schemas are not read. Avro is tested through a real broker, but with a stub registry.
- Parquet does [not import in half of 0.5.0's time](import-speed.md#release-060).
