# Avro keeps its types, and no Kafka record is lost silently

## Types

Five bugs had one cause: an Avro record became JSON text, whose types were then guessed.

| Option | Outcome |
|---|---|
| Keep the JSON, and pass hints beside it | Tried first, for strings and null markers. It left doubles from 1e7 on and bytes for existing columns wrong, and it added a loss: without the declared type, a marker's float32 rounding erased 100000000 in a `double` |
| Write each batch as Arrow, and read that | Not built. A batch can mix schemas and JSON, and a record must be able to omit a field |
| Typed cells in a reader of their own | Chosen. `MessageReader` builds the columns that Parquet's reader builds, and ends a chunk where a type or the format changes, so a mixed batch still needs one commit |

Three differences from Parquet are intended:

- Times stay ISO text. That loses nothing, and a typed midnight in UTC is refused under options that accept its text.
- A float or decimal in a key or a string column keeps its spelling of release 0.6.0. Parquet refuses it, which would make a running source skip every record after the upgrade. The first version [missed the string columns](bugs/bug-avro-decimal-in-string-column-is-dropped.md).
- A null has no type, so its column starts with its first value.

An `int` now makes an `int64` column, and Avro lets a later schema turn it into a `double`. So that `--skip-invalid` does not drop such records, a record that fails is decoded again for an empty dataset. If that succeeds, the column is at fault, and the source stops.

## Compaction

A consumer sees the same gap for a compacted record as for a transaction marker.

| Option | Outcome |
|---|---|
| A note on compacted topics | It does not say whether anything was lost |
| Refuse compacted topics | It leaves their users no remedy |
| Accept gaps of one offset | It hides the loss of a single record |
| Stop at every gap that compaction can have made | Chosen. Kafka compacts no segment from the first one with a timestamp inside `min.compaction.lag.ms`, and one offset lookup by time finds that boundary |

The price is that a transactional producer's compacted topic needs that setting.

## Errors that never end

Whether a record could be skipped depended on an error code that seven classes chose. A wrong choice either dropped valid records or stopped a source for good. `kafka resume` now drops the one record that the error names, so each class can choose the safe side. The skip is a mark that the next session reads, and not a move of the position, which would race with that session.
