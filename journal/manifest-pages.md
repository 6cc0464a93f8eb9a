# Reading manifests by time

**Problem.** A reader fetched a dataset's whole manifest, and started again at every compaction. With three months of the feed's segments, a run over
the last seconds took 5.4 s instead of 0.07, and with a year it gave no result. A backfill copied every segment's record in one command.

## Options

Only the last was built. The others were rejected on reading the code that they would change.

| Option | Why not |
|---|---|
| Time bounds for ranges of the existing records | A backfill would still copy 1.85 million records, and a scan would still step over the tombstones of the feed's retired batches |
| Immutable index blobs on the stores | It keeps the catalog small, but is a new kind of blob for collection, repair, backups and forced recovery. An old one moves to the bucket, so planning a run would depend on the bucket. A merge of late rows would stage a blob under a lease to change a few entries |
| Pages of 128 segments in the catalog | Chosen. One logged command packs them, which also migrates release 0.5.0, so a crash leaves either the records or the page. Generations share pages by reference |

A reader resumes from the first ordinal that a compaction has changed, so a feed's compactions no longer restart it.

## Late rows

Each compaction leaves a segment of late rows that spans hours, so its page's bounds do too, and a reader of an old bar scanned thousands of them.
Groups of 64 are now merged once into buckets of event time. Merging buckets again would bound that count further, but would rewrite old rows without end.

## Figures

`FeedAgeBenchmark` alternates between a dataset of 1.85 million segments and one of 300, each beside a feed. It ran four times on a busy machine, the last time after a restart of all nodes.

| Median, in ms | A year | New |
|---|---|---|
| Seal, and run over the last 2 minutes | 281, 150, 99, 159 | 297, 144, 97, 155 |
| A new stream's first window | 299, 151, 103, 161 | 239, 157, 106, 157 |
| A backfill's import, once | 1,570 | 720 |

The catalog's state was 551 MB, of which each coordinator has a copy.

## What is left

- The benchmark's segments have 16 rows and are imported, so it has neither a year of tombstones nor of late rows. `YearBenchmark` runs the desk beside them, but its segments are in a dataset that the desk does not read. They were seeded in two halves whose times overlap. It still needs a run with the whole desk and 10 million runs, on an idle machine.
- A read examines the bounds of every page, 14,000 a year. A task lists all segments of its windows and their lookback. Past 40% of the heap it stops, and the existing replanning tries an eighth of the windows. A lookback that is too long by itself fails, since block ids hash all its segments.
- A gateway's first compaction of a dataset walks its manifest, in parts. The position is not stored.
- Segments of late rows from release 0.5.0 have no level, and are not merged.
