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
| A stream with a calendar and states published nothing for 80 to 90 s after a move, while its calendar changed every few seconds | The attempts of a rolling restart, at a load average above 250 | [Fixed](bugs/bug-future-calendar-changes-starve-catching-up-stream.md) |

## Trials without a find

- **Two times.** 14 datasets took random imports, races of imports with openings and compactions, seals, backfills, reverts, feeds and streams. A model checked 762 views and 13,675 windows. Eight more were written by 0.5.0 and upgraded in place, but had only 21 deferred rows.
- **Operations under the history check's load.** A rolling restart, then the loss of two coordinators' disks, a forced recovery and `discard-lost-blobs`, with every pack settled. A restore was killed, took an import, lost all nodes and one store's disk, and was repeated. Its final reading stopped at an evicted window of an earlier development build, whose `cs_sum` has another id.
- **Early starts.** Conflicting, abandoned and refused submissions, while coordinators were paused and all killed. No token was issued twice, and no refused submission published a window.
- **Modes.** Random flows of floats with the optimizer, exact sums, sweeps and stages, and a Java producer, while nodes were killed and paused. Verifications, and recomputations of single windows, gave the same hashes.

## A second tester

Another model that wrote none of the product tried what the first had left, and each mechanism that was added afterwards.

### What the check gained

| Addition | Decision |
|---|---|
| Stages | No flow of the load had the 96 MiB of state that they need. With 6 lookbacks for each input and result, 16 MiB suffice. So a client adds 14 lookbacks of up to 16,000 bars of 5 ms over one operand, which the oracle evaluates once. Histories then had 25 to 38 staged runs. The final ones with 40 keys had only 1 and 3, probably because the row graph now keeps less state |
| Joint sweeps | A second sweep client submits summary flows, also with calendars |
| `@latest` | It is checked as a linearizable register, from the submissions and listings of all clients. Three clients share one name |
| The byte quota | A user loses it while a run commits, and while evicted windows are read. Only that user's runs may fail by it |
| `compare` | It needs no oracle, so it has floats and most operators. It compares a run with single windows from scratch, and with a replay. The unit fuzzers had only short lookbacks and windows of at most 3 bars. At first only 1 of 79 flows was staged, because random second arguments added too many inputs |

### Finds

| Find | How | State |
|---|---|---|
| **Wrong values.** `cs_sum` and `cs_mean` under a lookback missed the revision of a bar that was up to 511 bars old at one window and older at the next. No release had this | The staged client's first history, without faults. Stages were the wrong guess: rows and replays had it too, with one key | Fixed |
| The first fix read a row that was no longer retained, and failed 11 of 186 random flows | The first version of `compare` | Fixed |
| `results verify` took a Python function's values from the worker's cache, and so passed one that read the clock | Reading the code | Fixed |
| A correction with `--known-at` was read without its dataset's specification, and so was stored at another event time | Reading the code | Fixed |
| `Expression("a + 1") * 2` was written as `a + 1 * 2` | Reading the code | Fixed |
| Avro bytes whose hexadecimal text was `12e4` became the number 120000 | 27 Avro types through a broker | Fixed |
| A stored `--encoding windows-1252` reads a later UTF-8 file as other keys | A list of second deliveries | Not changed: a stored flag applies as if it were given |
| The mutation `sink-fence` was missed in one of two runs | A rehearsal on a busy machine | Open. The missed run's output was not kept |

### Trials without a find

| Subject | Trial |
|---|---|
| ONNX | 60 random graphs and the scikit-learn pipelines that converted agreed with ONNX Runtime, or were refused by name |
| Training sets | Labels with a gap of unpublished windows were refused, or had the right distance |
| Quotas | Evicted windows stayed readable after their owner lost the quota, the role, the grant or the account. A second user's run of the same flow or chain completed when the first one's failed |
| Streams for 17 minutes, with 47 faults | An Avro source with changing schemas stored 130,884 rows once. Five streams had a live ONNX model, a Python function, a reader, a moving alias and second roll-ups. Their subscriptions, two sinks, verifications and a restored backup agreed. The restored runs were not verified again |
| Columns of zeros | 42 datasets had 69 changes of type among late rows, feeds, backfills, reverts and moves to a bucket, with 6 faults |
| The queue, the sandbox and the fallback to rows | 52 runs of a Java plug-in had the right values, with 429s, killed sandboxes, and killed and paused workers. No refused submission left a run. Stages fell back 4 times, before their first window, and recomputations agreed |
| A dead worker | It was paused for 908 s, removed, resumed, and then ran all streams. Each change of the catalog's leader restarts the 15 minutes |
| The split fold of a stream's lookback | 24 streams of floats over 1.2 million skewed rows were verified after 15 faults |

### The final checks

They ran at 008790f9, on 24 vCPUs with about 20% steal. The mutation check ran beside them in four parts, mostly at a lower priority, and the cores were saturated. No run was repeated.

| Check | Seed | Faults | Result |
|---|---|---|---|
| Campaign | 11601, 11603, 11605 | 157, 150, 155 | No violation. Runs failed at their deadline 1, 2 and 1 times |
| Campaign with a bucket | 11602, 11604, 11606, 11607 | 174, 163, 185, 172 | No violation. Runs failed at their deadline 2, 1, 0 and 0 times. The last trial was added because six had only 984 faults |
| History, large | 11700 | 21 | **Failed** with one client error. The new sweep client ignored the calendar of an input flow, and got the documented `BEYOND_FRONTIER`. The load has been corrected since, and not run again |
| History | 11701 | 16 | No violation. 11 runs failed at their deadline, and were retried |
| History | 11702 | 17 | No violation |
| `compare` | 11600 | | No difference in 190 flows, of which 21 were staged and 42 had shared columns. One timeout |
| Simulation | from 1160000 | | No failure in 50,000 seeds |
| Mutations | | | 33 of 36 caught, none missed, and **3 not finished**: `collector-verdict`, `move-token-check`, `object-read-back` |

## What is left

- Raise `STAGED_BAR_COUNT` or `LOOKBACK_COUNT` until histories with 40 keys reach stages again.
- These were not tried: an upgrade between two releases without a stop, a store's failure during a restore, a fallback to rows after a staged window, a sink after a restore, a damaged record index, and anything that needs several hosts.
- `compare` has no streams, states, `cs_optimize` or input flows. Its runs share their bar blocks, so only the oracle checks the aggregates.
