# The Kafka sink

## Problem

A trading system that reads Kafka needed its own process between a subscription and a producer, and had to solve failover and duplicates there.

## Where the cursor is

| Option | Outcome |
|---|---|
| In the catalog | Not built. It cannot commit atomically with Kafka's records |
| The topic's last record | Not built. A window without rows has none, retention deletes it, and sinks could not share a topic |
| A compacted topic of cursors | Not built. It needs the right to create a topic, and one sink's open transaction would block the others' reads of it |
| **The metadata of a consumer group's offset** | Chosen. `sendOffsetsToTransaction` commits it with the records, and one call reads it |

Kafka deletes an idle group's offsets after a week, and a missing cursor looks like a new sink. So a sink commits its cursor again every 30 minutes, and the catalog keeps a copy that lags by a few seconds. That copy never decides where to continue. It only shows that Kafka has lost the cursor, and the sink then stops.

## Fencing

Safety rests on Kafka alone: a writer calls `initTransactions`, which fences its predecessors, and only then reads the cursor. The catalog's lease is for progress. A gateway that was paused between its lease and that call fences the rightful owner when it wakes, so each writer checks its lease afterwards and yields, and the owner starts a new session.

`sink remove` and a change of settings fence from the request's gateway, so they also stop a paused writer.

A restored cluster has the original's sinks, and would fence them. Each sink therefore records the catalog's history id, and waits for `sink resume` if that has changed.

## One subscription path

A sink is a `WindowSubscriber` of the same `SubscriptionSession` that serves HTTP, so aliases, gaps and changes of calendars have one implementation. A transaction ends when the subscription would wait, or after a second of backlog.

## Tests

`KafkaSinkFaultIT` pauses the writer until the broker's last stable offset shows an open transaction. It then resumes that gateway after its successor has finished, or kills it. It also asserts that a `read_uncommitted` consumer sees more records than were published, so it cannot pass without an aborted transaction.
