# State that grows with ended runs

**Problem.** Each run left 2.2 kB on every coordinator, mostly a copy of its definition. A start verified all of that state before it served. Streams left 350,000 blobs a day.

## Options

| Limit | Rejected | Chosen |
|---|---|---|
| Definitions | One copy for each hash: the runs of a sweep differ in their parameters, so nothing is shared. Splitting by field: the gate would have to decode definitions | Chunks at boundaries that depend on the content, each stored once in its shard |
| Verification | Skipping it, which leaves damage unnoticed until a read | A state of over 256 MiB is verified after the start. RocksDB checks each block that it reads meanwhile |
| Streams' blobs | One roll-up for each trading day, which needs calendars in the gate and has no bound on its size | 32 roll-ups are merged once more, by the same task |

## Figures

`RunAgeBenchmark` left 10 million runs with definitions of 1,535 bytes on one coordinator with 8 shards, on a busy machine. The runs differ in one parameter, and have no windows.

| Measure | Result |
|---|---|
| State | 4.7 GB, or 470 bytes a run |
| Live heap after a restart | 24 MB |
| From a kill until all shards answer | 26.7, 24.2 and 20.7 s |

In the last restart, the first shard led 16 s before the last one. That spread points to the replay of up to 100,000 commands since each shard's snapshot, which does not grow with age, but it was not profiled.

## Lookups in a large state

While `YearBenchmark` seeded one coordinator, its rate fell from 3,200 to 800 runs a second by 5 million runs, and a submission then timed out. The machine was overloaded, but the process also read 570 MB/s from the page cache. A shard's filters and indexes had 11 MB, and those of all groups no longer fitted the block cache of 128 MiB. Each miss read a table's whole filter.

They are now partitioned, and have priority in the cache. One shard's 11 tables were rewritten in both layouts, and one thread looked up random keys, half of them absent. These are the ranges of three alternating trials, in µs of CPU time:

| The shard's cache | Stands for | Whole | Partitioned |
|---|---|---|---|
| 16 MiB | 5 million runs and nothing else | 9 to 16 | 19 to 32 |
| 8 MiB | 10 million | 137 to 150 | 24 to 30 |
| 4 MiB | 20 million | 1,350 to 1,430 | 19 to 27 |

So a lookup that reaches the tables of a small state costs up to twice as much, and no longer grows with age. A larger cache would only have moved the limit. Existing tables keep their layout until they are compacted.

The aged cluster of that build, with 1.85 million segments and about 5 million runs, restarted its coordinator in 4.3 to 4.9 s. The count is inferred from the state's size, because the first seeding printed none. Seeding took 50 minutes on the busy machine, so 10 million were not reached.

## What is left

- No cluster was seeded again with partitioned filters, and the rate of commits was not measured with them.
- The runs have no publications, which add about 300 bytes for each blob.
- The runs of release 0.5.0 keep their whole definitions.
- A stopped stream's last windows and roll-ups are not merged.
