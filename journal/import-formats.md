# Import formats

## Problem
One CSV file imported at 1M rows/s, against 10M for Parquet. Few of the files that data frame libraries write had been tried, and the Parquet reader used a library's internal classes in four files.

Timings ran on 8 exclusive vCPUs of a host with a load of 50 to 90. Equal runs differed by up to 1.7x, so single steps are also given as one thread's CPU time, relative to the unchanged splitter in the same run.

## CSV
The file has 20M rows of 101 bytes. The reading thread took 890 ns a row, and conversion 1,600.

| Option | Outcome |
|---|---|
| Cut at line ends where the count of quotes is even | Not built. `5" disk` is a valid unquoted field, and would invert every later decision |
| Cut at any line end, parse speculatively, and repair | Not built. A chunk needs its row count before it is converted, so parsing would need a second pool outside the permits that bound memory |
| A tokenizer of our own on the reading thread | Not built. It would replace a well-kept library |
| **A splitter that follows only quotes and line ends** | Chosen. The tasks parse with the library and check the row count, and a random test compares both with the library on the whole text |

| Step | Its own gain |
|---|---|
| Release 0.2.0 | 18.3, 19.9 and 21.9 s |
| Splitter (62b1094) | Reading thread 890 to 130-220 ns a row; 11.1 s warm |
| Numbers and times parsed in place, from one buffer in row order | **None**: 9.2 against 9.0 times the splitter's time |
| One buffer for each column (a0987b2) | 6.5 times the splitter's time; 9.0 and 9.3 s, gateway 65 to 50 CPU seconds |
| Buffers sized from the first rows, so that G1 sees no humongous arrays (9f6c55b) | Not isolated; collection had taken 9% of the samples. Afterwards 5.0, 5.9, 7.2 and 8.4 s |

Wrong guess: creating strings had 30% of the profile, so I removed them. The cost was the cache miss of the first access to each cell, which only moved to the number parser.

**Distance left.** The import is bound by all cores, not by one thread. The gateway takes 1.4 to 2.4 µs a row against 0.7 for Parquet: parsing 28%, conversion 30%, receiving, hashing and storing five times the bytes 14%, runs 8%, splitting 6%. Free parsing and conversion would give at most 2.4 times the rate.

JSON Lines is now the slowest format, at 0.3 to 0.5M rows/s (0.24 before). It was scanned for its column names twice, and is now scanned once. The scan and the parser still run on one thread; splitting needs the nesting depth, because an object may span lines.

It was later split after all (4b2ae369). One thread follows strings and nesting and cuts the text at the ends of objects, four threads validate the blocks, and the import's tasks parse them. Three imports of 5 million rows (0.9 GB) on 8 busy vCPUs took 14.7, 11.9 and 13.3 s before, and 6.5, 4.7 and 5.2 s after. The one thread still decodes and scans the text twice.

## Feather
`DataFrame.to_feather` writes LZ4 frames of linked blocks, and 5M rows took 75 s.

| Decoder | ns a row |
|---|---|
| Commons Compress's frame reader | 14,000 |
| lz4-java's frame reader | Refuses linked blocks |
| Our loop over the blocks, with Commons Compress's block reader (c665bd5) | 1,200 |
| **The same loop with lz4-java's block decoder** (de97084). The previous 64 KiB become literals of the block's first sequence | 300 |
| No compression | 220 |

## Hardwood
The served versions, 1.0.0 and 1.0.1, are those that [import speed](import-speed.md) had: the public column reader costs 100 ns a row more, which is over a second of the 10 s target. The internal classes stay, behind `HardwoodInternals`.

## Misread input
About 400 files written by pyarrow, Polars, pandas and DuckDB were imported, exported and compared with their source. Every Parquet encoding, page version, time unit and empty row group was right. Of 357 generated variants of six real files, one was misread. These were silently wrong:

| Input | Result | Remedy |
|---|---|---|
| `DECIMAL(38,0)` record ids, epoch times and long keys | Rounded to doubles, so distinct records became revisions | Ids and times are exact; such a key is refused |
| Float record ids from 2^53 | The same | Refused |
| `IST`, `BST` or a summer `EST`, with the pattern letter `z` | Off by 1 to 5.5 hours | Must agree with `--timezone` |
| A damaged gzip member header; a second Arrow stream; a stream cut within a length | Later rows dropped | Refused |
| An LZ4 frame that ends early | Uninitialized memory as values | Refused |
| `165` and `2.055` in a file with semicolons | A fraction | Refused |
| `--null-value` with Parquet or Arrow | Ignored | Applied |
| Too fine a `--time-unit`; float keys; INT96 with `--timezone` | 1970; `1.0E7`; UTC | A note |

Three remedies were withdrawn after a comparison with the release. Spelling a decimal key `700` instead of `700.0` would have split the histories in existing datasets. Refusing every semicolon column with three decimals refused yen rates. Matching `--null-value` by value in text changed stored values.

Two concatenated Parquet files of equal layout read as the first, because the last footer's offsets fit its pages.

| Option | Outcome |
|---|---|
| Refuse unreferenced bytes before the footer | Not built. Padding is valid, and a bloom filter's length is optional |
| Search those bytes for another footer | Not built. It misses a first file that is shorter than the last one's pages |
| **Search for `PAR1PAR1` where the last file could start** | Chosen. A match counts only if a footer precedes it and every column chunk has a page header at its shifted offset. A single file costs a scan of as many bytes as lie between its pages and its footer |

Parquet durations stay counts and binary columns stay text, so that existing datasets keep their types; both get a note. Polars writes a UUID as bytes without any annotation, so it cannot be recognized.

## Faults found by reading
- **Deadlock.** Storing an uploaded block needed one of the permits that decoding tasks held while they waited for that block. It takes a page of many chunks that reaches into the file's tail, and a client slower than the gateway: two attempts through the command line passed, and one at 20 MB/s hung the release. Uploads have their own permits, which `ImporterTest` checks.
- **Unbounded heap.** The check for repeats held every stored row in the import's range of event times. It keeps only those at an imported key and time.
