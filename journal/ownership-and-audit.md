# Ownership, revert and the audit log

## Problem

In 0.3.0 any analyst could backfill another's live dataset, replace a model or seal a dataset years ahead. Nothing could be undone, and nothing recorded who did it. The rejected options below were judged on paper.

## Where the owner is set

A registry entry that the gateway writes before the first import needs no new command, but a failed import then reserves the name, and releasing it races with the same user's other imports. So the creating command carries its author, and the catalog sets and checks the owner in the same step. Gateways check all other requests in one route filter, by the dataset in the path, so a new endpoint is guarded without further code. Only feed batches and running subscriptions use a cached grant, for 2 seconds.

## The audit log

| Option | Verdict |
|---|---|
| Record after the change | A gateway that fails in between leaves a change without an entry |
| Record inside each command | Exact, but stops and cancels are in the gate shards, so listing would merge nine logs, and every new command would need its own code |
| Record before the change, and add the outcome or remove the entry afterwards | Chosen. It costs two more catalog commits for each change, and a failure leaves `outcome unknown` instead of nothing |

## Revert

A snapshot names a prefix of the ordinals, but a compaction can merge rows from both sides of it into one segment. The gateway rewrites only those segments, and the catalog checks that the rows add up. Such a segment can also have columns that were added or widened later, which the rewrite undoes.

The revert seals the new generation. Without that, a run would by default read the newest seal, which is the content that was just dropped.

Whether a feed's rows would be dropped follows from each producer's last batch and the snapshot's frontier. That needed no new write for each batch, and works for older data. Files of older releases have no ordinals, so a revert into their rows forgets them all; importing one again is harmless, because equal rows are skipped or refused.

A backfill learns only at its commit whether it starts a generation. So it first commits as an ordinary import, and looks for live streams only after `BEHIND_FRONTIER`.
