# Two times for each version

## Problem

Release 0.5.0 had one time for a version, which decided both when it was visible and which version won. Under a stream, the importer had to invent times in the source's order. It guessed a time before its commit, restarted with twice the margin if the frontier passed it, and slept afterwards. It stored repeats again and refused late vintages. Ten closed bugs concern that deferral and five the holds, and a backtest needed a second import of the same files.

## The model

A version has the known time that its source states, and a visible time, which is the later of that and the stamp of its commit. A view has, of the visible versions, the one with the greatest (known time, ordinal). A generation has a frontier for visible times and one for known times. [The manual](../docs/late-deliveries.md) has the rules.

## Where the two orders meet

The options were compared on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| Order by known time in every reader | It changes the merge of runs, the revision index, and the pages, runs and views of the live aggregator. Each live row gains 8 bytes, also without any late import. Some data of 0.5.0 has other views under that order, and would need a new generation at the upgrade |
| Store the newer version again after a late older one | The rows depend on the stream, as before |
| **Leave out the versions that never win, when a segment is opened** | A version never wins if a later one is visible no later. Without those, the order by (visible time, ordinal) is the order by (known time, ordinal), so the engine keeps its one time and did not change. Old data has no such marks, so none of its views can change |

The importer already compares a row with all versions of its record, under a check for conflicts. It records the least visible time of the row's successors, but only if one of them has a lower ordinal. It cannot record a flag, because the stamp is unknown until the commit. `Segment.open` applies a stamp in place, and encodes the rows again only if the segment has such a mark. A worker keeps the converted segment in its host's cache, so a host converts it once.

`as stated` is a derived dataset id, whose manifest the catalog serves with the bounds of the known times. Flow ids, block ids, caches and the gate's revert fence then differ without knowing why.

## Where it departs from the first design

- **A backfilled correction of a late version becomes visible with that version,** and not at its known time. Otherwise a new row would make a stored one lose for ever, and a mark in an immutable segment would have to change. Release 0.5.0 did the same. A read as stated is exact.
- **A feed moves both frontiers.** Its known times are the clock, so its source is complete up to the present. An import of past rows into a fed dataset still needs a backfill, and no feed batch can race a stamped import.
- **An open dataset stamps with the commit's time,** and not 1 ns after it, so a read at the frontier that the import returns includes it.
- **One restart remains.** An import into a closed dataset skips the comparison of versions within one file, which is the fast path. If the dataset is opened before its commit, it starts again once.
- **`t.known_time` in a flow is the visible time,** unless the input is read as stated. The known time of a late row would need the second field in the live pages.
- **An export has `visible_time` only if the dataset has a late version,** so that other exports keep their bytes. An import cannot copy that column into a new dataset.

## Migration

The first log entry of this release turns each hold into a sealed frontier, in the current generation and in stored snapshots, whose ids stay. Reverts then need no code for holds. `LiveHoldTable` only replays old entries.

The catalog has no lower bound for the known times in a segment of 0.5.0. For a dataset that was ever held, a read as stated therefore lists each such segment with an open lower bound, and loads it whole.

An export of 0.5.0 shows a deferred row's visible time. `DeferredVersions` therefore stays, for datasets that were ever held: it gives a row with that time, also a rounded or edited one, the known time of the stored version. The first version matched only equal rows at the exact time, and a reviewer, a model, saw that a rounded export could undo a correction again.

## Tests

| Test | Covers |
|---|---|
| `ImportOrderTest` | Partial rows and deletions in random order, with seals, backfills, reverts and merges. Each view equals the model's, no view behind a frontier changes, and a twin without a stream stores the same versions |
| `LateVersionsTest` | Every mode of the engine against the reference evaluator, which implements the model directly |
| `DatasetFrontierTest`, `HoldUpgradeTest` | The catalog's rules, and logs with holds |
| `TwoTimesIT`, `UpgradeIT` | A cluster, and a backup of 0.5.0 with deferred rows, a hold and a revert |
| The history check | Stamps, closes and reads as stated, under faults |

The cluster test found the one bug that the first two missed: a segment whose only row never wins has no rows, and its delay histogram divided by zero.

The history check passed with the new seed 90417, over 150 s with 9 faults, 1,314 stamped versions and 26 imports into a closed dataset. It found all 24 of its mutations.

## What is left

- Nothing was timed: neither a late import, nor a read as stated, nor a scan against 0.5.0. A segment without a stamp or a mark is not converted, and the engine did not change.
- A flow cannot read both times of a late row, and an import cannot copy visible times into a new dataset.
- `DeferredVersions` can go once exports of 0.5.0 need not be recognized.
