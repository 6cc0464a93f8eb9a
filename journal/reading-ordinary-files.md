# Identifiers, headers and corrupt files

## Problem

Release 0.3.0 read `037833100`, `26875E101` and `9007199254740993` as other numbers without a note, kept `"AAPL "` as a second key, and refused several ordinary files with errors that named the wrong cause.

## Identifiers

| Option | Result |
|---|---|
| Every `digits E digits` value is a code | Would make text of `1e16`, which Rust and Polars write, and of a typed `250e6`. Rejected |
| Such a value is a code from 6 characters on | Chosen. A CUSIP has 8 or 9 characters, and normalized notation has at most 5 without a point or sign |
| Every integer beyond 2^53 is inexact | Would refuse `12345678901234567000`, which is how JavaScript writes a double. Rejected |
| An integer is exact if it is a double's full or shortest spelling | Chosen |

Zero-padded quantities look like identifiers. `--type COLUMN=float64` is the statement that they are numbers, so no further flag was added.

## Headers and nested fields

- Downloads from data frames with two levels of column names have three header rows. That layout is read without a flag, because the row that names the time column is then shorter than the data, which was always an error. A units row cannot be told from a bad data row, so it needs `--header-rows`.
- Flattening every JSON object would change the columns of running feeds, and an object used as a map would exceed the column limit. An object is flattened only if an option names one of its fields.
- The first guess for unselected Arrow columns was that the library's validation refused them. It was the schema parser, for decimals of 32 and 64 bits only; the ten other unusual types in `unusual.arrow` load. The serialized schema is rewritten before the library reads it.
- Hardwood reads Brotli through a native library for each platform. The reference decoder in Java is one small jar, and its output can be bounded.

## Fuzzing

The first 12,560 mutated files gave four findings of two kinds, and the first 7,366 mutated flows none.

| Finding | Fix |
|---|---|
| Lengths in Parquet metadata allocated 0.5 and 1 GiB for files of a few kilobytes | Check each length against the remaining bytes |
| A long time cell took over 20 seconds in a pattern with quadratic cost | Refuse keys and times of more than 512 characters before parsing |

A further 140,000 files found an Arrow field without a name, which threw a `NullPointerException`, and a parallel sweep crashed the JVM: the library copies a dictionary delta by its stated offsets without a bounds check. Deltas are now checked before they are appended. The next 510,000 files found a Parquet string length near 2^31 that overflowed the library's own check, an Arrow union whose list of types allocated 1 GiB, and a message that quoted a very long column name. About 140,000 flows found nothing.

Reading the same code showed unchecked sizes in delta-encoded pages, unbounded recursion in both schema formats, and Arrow buffers that nothing released after a failed load. Each reader now has its own allocator, which releases what remains.
