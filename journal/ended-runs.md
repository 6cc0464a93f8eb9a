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

## What is left

- The runs have no publications, which add about 300 bytes for each blob.
- The runs of release 0.5.0 keep their whole definitions.
- A stopped stream's last windows and roll-ups are not merged.
