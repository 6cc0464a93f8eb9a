# Repeated rows

## Problem

Release 0.3.0 compared only identities (key, event time, record id), and only in imports. Five reproductions lost, doubled or hid rows: a second trade of one timestamp in a feed, tied revisions, overlapping downloads, a revision without one of the columns, and a file imported again with corrected flags.

## Record ids in a feed

Under `repeats records`, two rows with one key and event time need different ids, also across batches, producers and imported history. Only the last option was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| The gateway reads the stored rows, as an import does | A blob read for each batch, and two producers of one dataset conflict at every commit |
| Ids from the fence token, the sequence and the row | They do not fit 63 bits |
| Number within the batch only | Wrong as soon as a batch boundary falls inside a timestamp |
| Number within the batch, and let the commit stamp an offset | Chosen. It is one more stamp beside the ordinal and the known time, added to a packed column's base |

The offset is 0 if the batch is later than every stored row, and otherwise the dataset's row count, which exceeds every assigned id. Ids therefore ascend in the order of arrival, with gaps. A batch without ids costs one catalog read for its rule.

## Skipping equal rows

Stored ordinals have no gaps, and a partition cannot know how many rows the other partitions skip. Checking first would sort every import of several files twice. So the first pass stages as usual, and only an import that found an equal row discards it and runs a second pass over the same spilled runs. The frontier check had to move behind the comparison, so a row behind the frontier is now reported after all files are read.

A file is compared with the files before it as well as with the dataset. Otherwise two overlapping downloads would be counted twice exactly when they were imported together.

An equal row is not skipped after a new row of its file with the same known time: with record ids the last tied row wins, and skipping it would let the new one win.

## Cost

Gateway CPU seconds for a Parquet file of 6 million rows and 2 columns, three imports after a warm-up, on a machine with other load. The new build ran before and after one of the old build's two runs. The differences are within the noise.

| File | `--repeats` | 0.3.0 | now |
|---|---|---|---|
| no repeats | `records` | 2.2 to 5.1 | 2.5 to 4.2 |
| no repeats | `revisions` | 1.9 to 3.4 | 2.1 to 3.4 |
| each row three times | `records` | 2.5 to 3.8 | 2.3 to 2.8 |
| each row three times | `revisions` | 3.2 to 4.2 | 2.6 to 2.9 |

Values are decoded only for ties, and for repeats of stored rows or of another file.

## Left out

A feed's revision still replaces the whole row. Refusing or filling a partial one would need the stored row on the path of every batch. An import of revisions into a live dataset is not compared with the batches that arrive during it, because late rows would restart it without end.
