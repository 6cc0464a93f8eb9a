# Feed batches that share syncs

## Problem

On the desk, the slowest acknowledgement took 2.4 to 3.1 s while a sync took 0.1 to 0.7 s. Three things multiplied a slow sync:

- A producer had up to four batches in flight, but each one's commit waited until its predecessor was applied, so four batches took four syncs of the log.
- It started further batches only when one was acknowledged. During a stall nothing was sent, and those rows then waited for a second stall.
- It estimated the link's rate from the last batch alone. So a slow disk looked like a slow link, and turned pipelining off.

## Options

| option | outcome |
|---|---|
| The gateway sends a commit once its predecessor's is sent | Not built. Two threads race for the connection, and the batches may be on different gateways |
| **The catalog's leader holds a batch until its predecessor is proposed** | `BatchSequencer` only orders proposals, and the state machine still rejects a gap. The gateway's polling is deleted |
| **A sliding window in the producer** | A full batch starts at once, up to eight. So does a smaller one, up to three, behind a batch that has taken 200 ms. The rate is the best recent one |

A gateway gives pipelined batches only half of its permits, or they could keep out the batches that they wait for.

## Result

The desk's slowest acknowledgement fell to 0.37 to 0.63 s in four trials, but those also have the disk's new order.

To measure it alone, a preloaded library delayed every `fdatasync` by 150 ms from shortly before the burst, with one stream on 16 vCPUs of a saturated machine. In three alternating pairs, the slowest acknowledgement
was 6.7, 7.0 and 16.7 s before, and 3.9, 7.5 and 3.9 s after. Two earlier pairs under more load had 16.5 and 15.0 s against 9.2 and 7.1. So it is faster in four pairs of five, but **neither version carried the burst** there.

## A bug that it exposed

A pipelined batch is checked against the rows that were committed when it arrived, and again after a conflict. The catalog reported a conflict only for omitted columns. So a batch without record ids
could become a second record beside a concurrent one with an id, where it is refused in its turn. A tester, a model, found that by comparing pipelined feeds with serial ones. Each recent batch now records whether it has ids.
Treating every overlap as a conflict would have been simpler, but several writers without ids could then starve each other.

## What is left

A producer holds at most a million unacknowledged rows, which bounds the burst's rate once an acknowledgement takes 0.75 s. The Python producer and Kafka sources have one batch in flight.
