# Stalled disks

**Problem.** A writer skips a store that leaves a ping unanswered. A store whose disk hangs still answers pings. With
three stores a writer waited for its receipt until the stall ended, or for 60 s; with more stores it hedged after 2 s,
for every blob placed there. The stall should cost no more than a pause: one delay of under 200 ms. But in a burst all
disks are slow, and each hedge then adds a write and a later repair.

| option | why not, or why |
|---|---|
| the store stops answering pings, or refuses writes, after a fixed time | stores that share a burst would all do so together |
| the writer gives up at a multiple of its first receipt's latency | it cannot tell a stall from a longer queue, or from a large blob ahead on the connection |
| a delayed writer asks the late store, and one that has signed, how long their disks have completed nothing | chosen: a queue still makes progress, and a burst shows on both |

The first two were rejected by reasoning. A write that is answered within 30 ms sends no probe.

## A stall

`StoreBenchmark --streams 100 --warm-up 20 --phases stall,pause` stages 100 small blobs a second, open-loop, on three
stores. All runs in this entry had 16 shared vCPUs, at load averages of 38 to 95. The old and new writers alternated.

| slowest write, ms | old | new |
|---|---|---|
| one disk stalls for 5 s | 5,004, 5,042, 5,075 | 182, 203, 327 |
| one store is paused for 5 s | 195, 197, 293 | 188, 193, 210 |

The floor is the 100 ms threshold, plus up to two polls of 30 ms. A lower threshold would flag the fsyncs behind a large
write, which take [97 ms](store-layout.md#large-writes-beside-small-ones). A stall during large syncs is detected 5 ms
later for each MB in them.

## All disks slow

`--stores 6 --phases slow_disks` adds a random 0 to 1.5 s to every sync of every store. Anything above 3 copies a blob is
extra load. Each row includes those above it.

| writer | copies a blob |
|---|---|
| old | 3.23, 3.26, 3.29; alternating with the last row 3.15, 3.33, 3.27 |
| compares with the other disk's current stall (a5e47d6) | 3.88, 4.05, 4.19 |
| compares with a decaying maximum of its stalls (464089f) | 3.60, 3.29, 3.63 |
| detects at most one new store in 2 s (19e15f1) | 3.45, 3.46, 3.42 |
| adds twice the first receipt's latency to the hedge delay (0707bee) | 3.00, 3.28, 3.18 |

I expected the first comparison to suffice, but a store that has just signed has just finished a sync, so its current
stall is always near zero. The gain of the third change is within the noise; it stays because it bounds the worst case.

Two other guesses were wrong:

- Sending every blob to a stalled store that has no substitute looked free, since it spares the repair. But the store
  stops reading large requests, and the writer's connection would queue them all. Only small blobs are sent.
- I blamed runs with 2.98 copies on writers that suspected every store. A quiet phase then showed 2.75, which points to
  surplus copies of the warm-up being dropped during the count. The benchmark waits for those.

## Several stores in a failure domain

A call admits four stores, and one more each second. With 30 stores in 3 racks and one rack down, a writer that had two
receipts waited 26 s for stores that it would never use. A receipt now removes its domain's stores from the call. This
was found by reading; `StagingFailoverTest` times out without the change.

**Left.** A store that answers pings and writes, but cannot reach a group's leader, still delays the writers of a cluster
of three stores until its token check fails, after 15 s. Readers hedge after 2 s, and do not use the stall probe.

## A race that cost a copy

`StagingFailoverTest` failed once with two receipts although a fourth store was healthy. A probe can report the
stall after the writer has looked for a substitute, and before it decides whether to wait. A sleep between those
two steps did not reproduce it; the sleep together with a delayed probe did, with the same message. With d8d75c2,
which looks again before giving up, that forced timing passes.
