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

`bin/check-mutations sink-fence` gives each session its own transactional id, and that test then fails.

One further run had a 1 s stream behind an alias, with a sink of each layout, for 4 minutes. It moved the alias 13 times, and after each move paused or killed a gateway, paused both gateways, or paused two of three coordinators, for 2 to 13 s. A `read_committed` consumer received all 239 windows once, and exactly the published number of rows for each.

## Measurements

Two gateways, one worker and one broker without replicas shared 16 vCPUs at a load average of 40 to 50.

| 1.5 million rows of 4 outputs, three times each | From `add_sink` to the state `ended` | Gateways' CPU time |
|---|---|---|
| `rows` | 6.4, 3.9, 4.0 s | 7.6, 5.1, 4.7 s |
| `windows` | 4.0, 2.9, 3.0 s | 4.6, 2.6, 2.3 s |

Those times include up to 2 s until a gateway finds the sink and reports its state.

| From the as-of time to the reader: 500 keys, about 100 windows of 1 s | p50 | p99 |
|---|---|---|
| a Python subscription | 15 ms | 41 ms |
| a `read_committed` consumer of `rows` | 25 ms | 69 ms |
| a `read_committed` consumer of `windows` | 24 ms | 66 ms |

When the sinks' gateway was killed, the most delayed window arrived after 10.7 s.

## What is left

- A takeover waits for the lease, although Kafka's fence would make an earlier one safe.
- A sink stays on its assigned gateway even if only another gateway can reach the brokers.
- TLS, SASL, ACLs, replicated topics and a forced recovery are untested. So is the list of ACLs in the manual.
- The values are JSON only. There is no metric of a sink's lag, and the console does not show sinks.
