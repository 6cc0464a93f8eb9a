# Checking reverts at the commit

## Problem

A tester, a model, cancelled a reader, reverted its upstream flow's dataset, and retried the reader. The retry published the reverted row under the upstream alias. This was the fifth bug of its kind, after [a new reader](bugs/bug-reader-publishes-reverted-rows-to-alias.md), [a retried on-seal run](bugs/bug-on-seal-retry-publishes-reverted-rows.md), [a running one](bugs/bug-revert-makes-on-seal-run-publish-unsealed-rows.md) and [a retried stream](bugs/bug-retried-stream-publishes-reverted-rows.md). Each had been fixed where that kind of run starts, so a run that was queued or computing at the revert still published.

A revert commits in the catalog, and a window in a gate shard. The shard knows neither a flow's datasets nor its schedule.

## Options

Only the last was built, and none was timed.

| Option | Verdict |
|---|---|
| Also check where a gateway starts an upstream run | It misses every run that has started |
| The worker asks the catalog at each grant | A long or paused task still publishes afterwards |
| The worker asks before each commit | It costs a linearizable read for each commit, makes publication depend on the catalog, and a pause between the two defeats it |
| The revert fails the runs that it finds | It races with submissions and retries, which would need a fence of their own |
| Each shard has a copy of what reverts dropped, and each part of a commit names what it read | Chosen |

## Design

- The catalog records each revert's target, and derives a retained frontier for each superseded generation. For a revert of an earlier release it finds the target among the seals, as gateways did before.
- A gateway copies that list to all shards before the revert returns. Every gateway also compares versions once a second, which covers a lost gateway. The list is replaced whole, so undoing a revert needs no further command.
- A shard can lack an acknowledged revert after an upgrade, after the restore of a backup that copied the shard before the revert and the catalog after it, and after a forced recovery. The first version left those to the gateways, so workers published until a gateway ran. Now a worker copies the list before its first task, and before the first task of each new token epoch. Upgrades and restores restart all workers, and a recovery ends all leases. Making the shard refuse commits until it has a fresh list was rejected, because it adds replicated state and a retry to the commit for the same effect.
- A part carries its flow's dataset ids and its last as-of time. The worker supplies them, so runs that earlier releases stored are covered too.
- A part whose windows are all published passes, so `verify`, `--recompute` and replays work on earlier results. A flow's reads of other flows are not checked, because published windows stay readable.
- A run that names a snapshot records those generations, and passes them to its upstream runs.

## Costs and limits

- A commit has no further round trip. A part grows by 32 bytes for each dataset, and by a time.
- A revert needs every shard, and adds two reads and one write to its latency. Each gateway sends one more read to each group every second.
- A shard accepts commits until the revert returns. If its gateway is lost, the revert has not been acknowledged, and it takes effect within about a second of another gateway's running, or when its repeat returns. Such a commit is concurrent with the revert, and equals one that came just before it. Closing that interval needs a two-phase commit over all groups, in which a lost gateway would stop the dataset's publications.
- A part is judged by its last window. A replay fails needlessly if one part has both an unpublished retained window and a published reverted one.
- Two checks at submission stay. That of readers refuses at once what must fail, and is the only one for previews. That of a stream's retry also covers backfills and restores.

## Tests

`FlowInputIT.runsFromBeforeARevertPublishItsDroppedRowsOnlyIfTheyNameASnapshot` failed before the change. `RevertFenceTest` and `RevertedGenerationsTest` cover the two state machines. `UnpropagatedRevertIT` failed before workers copied the list.
