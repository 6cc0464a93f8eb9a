# Continuity of a Kafka source

## Problem

A source stored only next offsets, and only together with rows. On a real broker this gave five faults:

| Case | Result |
|---|---|
| A topic is recreated after 10 records and gets 15 | 5 of the 15 were stored, without an error |
| 7 of 10 records expire on a partition that had delivered nothing | no error |
| A fully read partition that ends with a commit marker expires | a false loss; the remedy, a new name, stored 29 to 34 rows for 24 records |
| One of two partitions has no leader | the other stopped too |
| 5 of 6 live records omit an optional field | they were dropped, although a backlog of the same records was stored |

## Decisions

The alternatives below were rejected by reasoning and were not built. The cost of the additional metadata request has not been measured.

**The topic id is compared after every fetch, before its rows are committed.** The consumer does not expose the id and follows a recreated topic silently, so an admin client reads it. A periodic check would let the new topic's records into the old topic's checkpoint. Leader epochs alone do not suffice, because both topics usually have epoch 0. They detect the other case: a log that was truncated and has grown again under the same id.

**A recreated topic stops the source.** Continuing automatically is wrong when the new topic is a copy of the old one, and hides the old topic's unread records. `kafka resume` moves only the affected partitions. The stop is stored, because an offset beyond the log's end stops being an error once the log has grown. An expired partition resumes at "oldest" and not at the offset in the message, because retention moves on while the source waits.

**Positions without rows go to the registry.** Start offsets, transaction markers and skipped records advance a source without a batch. An empty batch would add segments to an idle dataset, and a new catalog command would change the replicated log. The registry entry names the producer's next sequence, so the next batch supersedes it atomically, and compare-and-set fences an old session.

**Records are decoded together only when that cannot matter.** Decoding each alone would make a batch of each record. Instead, optional fields that a poll lacks are added as nulls, and a poll is bisected when it introduces a column or mixes spellings of a selected field. A new column therefore takes the type of its first value and not of a poll's majority, at the cost of about log2(poll size) small batches.

## Limits

A version 1 checkpoint has no topic id, so a recreation before the upgrade stays unnoticed if the new log has passed its offset. It may also point at an expired marker. That is indistinguishable from one lost record, so the source stops, and `kafka resume` continues without repeats.
