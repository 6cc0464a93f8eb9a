# Joining and taking over a live stream

## No seam

Streams share a folder, whose time only moves forward, so a new stream cannot rewind it. A stream
subscribes at the folder's current time, and copies all earlier steps of its lookback from bar blocks.
Catch-up from the past, recovery after falling behind and a cold takeover are then one code path:
batch until near the present, subscribe, copy the history.

A private folder that replays until it reaches the present was not built. It would need its own
handover, and folding a record costs about 500 ns there against 17 ns in a block.

The seam test (`WorkerIT`) failed at its first run, with a window of 5 bars and a lookback of 80. I
suspected the seam. A brute-force check showed that the batch part was wrong too: stage 2 lost
revisions when a flow had `first_release` and a window longer than its bar. a9678a5 fixed it.

## Takeover

The target is a gap of 1 s when the owner is killed. A cold worker must download the lookback and
rebuild its view: 41 s of the feed is 6 million records, which I estimate at 3 s of folding alone.

| design | killed | paused | conditions |
|---|---|---|---|
| cold takeover (52af5cd) | 14 to 24 s, for either fault | | a burst of 15 million records in the lookback; load average 36 |
| hot standby | 0.50 s | 1.59 s | one trial each, no burst; load average 55 |

The rows are not a controlled comparison. The standby computes every window without publishing it, so
its gap does not depend on the lookback, and it doubles a stream's CPU time and memory.

## Replay

A replay of 196 s of the feed took 10.5 s and 62 CPU-seconds on 8 busy cores (19x real time; the
target is 50x). Its 8 tasks of 25 windows each folded two lookbacks of 41 s first: one to warm up, and
one that only a live subscription needs. f3f8d02 removed the second, and the cost estimate now counts
the first. One thread folds 12x real time, so 8 reach 50x only if a recording is longer than about 9
lookbacks.
