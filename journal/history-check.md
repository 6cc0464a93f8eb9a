# An independent test of release 0.6.0

## Problem

The history check reached none of this release's new ways to read a result, and rarely a shared column. Several mechanisms had been tested only by their authors. A model that wrote none of the product extended the check, and tried the rest with scripts of its own.

## What the history check gained

| Addition | Decision |
|---|---|
| Retention | Any batch client can give a run a retention of 1 or 4 s, and reads it 10 s later. So recomputation meets reverts, backfills, calendar changes and restores without a client of its own |
| The newest window | A download has no row for an empty window, so it does not show which window was the newest. The check accepts any published window between the newest that a client had received and the time of the answer, and compares the rows with the oracle's |
| Selected outputs, Parquet URLs, packed windows | They are further choices of every read, so the oracle checks them all. The packed coding is decoded from the manual |
| Shared columns | Sweeps with a common `ts_median` shared nothing at first: 0 of 435 runs, and then 3 of 489. A column must save 3 ms in a run, which 40 keys do only with thousands of bars. These sweeps now have 80 bars in each of up to 100 windows |
| A continuous backup | It is killed and paused like a node. The restored cluster must have everything before the status's `backup_age_seconds`, and is read while it copies blobs |

One expectation of the load was wrong. A move of an alias with `from` can pass a lagging stream, and the manual refuses a download at that gap. The load now downloads the alias's rows whenever its hashes have no gap.

## Finds

| Find | How | State |
|---|---|---|
| A starting coordinator deadlocked between the vote gate's monitor and JRaft's lock | The first restore of a bucket backup hung | Fixed |
| A test of rounded exports of 0.5.0 had been dropped with the code that it covered | Review | Both are back |
| A pipelined correction without a record id became a second record | Pipelined batches against a twin that got them in turn: 2 of 40 seeds | Fixed |
| The text ids `7`, `007`, `+7` and `7.0` were one record | Reading the manual | Fixed |
| A second source with the same columns was read by the first one's specification | The same | Fixed |
| A row that was cut short passed as a footer | The same | Fixed |
| A stream with a calendar and states published nothing for 80 to 90 s after a move, while its calendar changed every few seconds | The attempts of a rolling restart, at a load average above 250 | Open. Each change restarts the stream's rebuild, which is the likely cause |

## Trials without a find

- **Two times.** 14 datasets took random imports, races of imports with openings and compactions, seals, backfills, reverts, feeds and streams. A model checked 762 views and 13,675 windows. Eight more were written by 0.5.0 and upgraded in place, but had only 21 deferred rows.
- **Operations under the history check's load.** A rolling restart, then the loss of two coordinators' disks, a forced recovery and `discard-lost-blobs`, with every pack settled. A restore was killed, took an import, lost all nodes and one store's disk, and was repeated. Its final reading stopped at an evicted window of an earlier development build, whose `cs_sum` has another id.
- **Early starts.** Conflicting, abandoned and refused submissions, while coordinators were paused and all killed. No token was issued twice, and no refused submission published a window.
- **Modes.** Random flows of floats with the optimizer, exact sums, sweeps and stages, and a Java producer, while nodes were killed and paused. Verifications, and recomputations of single windows, gave the same hashes.

## What is left

- These were not tried: the 429 of a full queue, a commit that exceeds a quota, the removal of a dead worker, ONNX, training sets, `FlowBuilder`, Kafka, the fallback from stages to rows, and an upgrade between two releases without a stop.
- A calendar's change could keep a stream's rebuild if it affects no earlier window. It now also gives the stream's series a new feed id, so every host loads them again.
- A store's failure ends `cluster restore`, which must then be repeated.
