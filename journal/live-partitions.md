# Folding the feed once, in bounded memory

## Problem

In release 0.3.0 every worker with a stream kept all record versions of the lookback and `max_age`, about
22 GB an hour at 150,000 events/s, and loaded them again after a fault. With 500 streams and `max_age` 7h,
lag p99 was 20 to 38 s, 13 streams failed, and first windows came up to 144 s late. The last commit of that
design is addffd04.

All figures below come from one 32-core machine that other work kept at a load average of 35 to 100, one run
each unless stated. CPU time and memory are meaningful there. Latencies are upper bounds.

## Memory: pages are a cache of the recording

The pages keep recent rows, each key's last two pages, and what compaction has not merged. Everything else
is read from the segments on demand, and merged with the pages by version. One invariant covers it: after a
key's `completeAfterTime` the pages have every version, and before it they have at least those that the
archive lacks. The fallback is always right, so each retention rule only changes speed, and the property
tests draw them at random.

How an old revision is refolded, with `LiveSessionBenchmark --minutes 14` at 150,000 events/s, the watchlist
with 300 bars, and two partitions:

| an old revision reads | records in memory | cores at real time |
|---|---|---|
| pages, which hold the whole lookback (`--retention 320`) | 3,306 MB | 0.22, 0.22 |
| **segments, after 10 s** | 204 MB | 0.30, 0.26 |

Sixteen times less memory costs a quarter more CPU time, and only this option works for ten sessions. The
lookback's segments, about 0.7 GB, are in the page cache besides.

A whole session, `LiveSessionBenchmark --feed-rate 15000 --partitions 4 --segment-seconds 30`. The full rate
would have taken two core-hours. The benchmark discards segments after 20 minutes, so reading one would fail.

| minute | records | MB of records | MB of heap | ms to load a new host | ms to fold its lookback |
|---|---|---|---|---|---|
| 30 | 28 million | 120 | 100 | 70 | 886 |
| 120 | 110 million | 120 | 114 | 24 | 455 |
| 240 | 220 million | 120 | 119 | 56 | 721 |
| 390 | 358 million | 120 | 123 | 21 | 533 |

The heap grows by the manifest, and by a tail snapshot whenever the time doubles.

## A long max_age

Three things depended on `max_age`, and each needed its own fix.

- **Finding a quiet key's last record, or that it has none.** That is a search of every segment. Key tails
  keep each key's last 8 versions. One current snapshot is not enough: a key that was listed a minute ago has
  only new rows in it, so a revision of its first bar would search 8 hours. Snapshots at doubling distances
  bound that search by the key's age.
- **The first tails.** They read each old segment's key table, and its rows only if a key still lacks some. In
  the test with 1,000 segments that loads fewer than 30. Tails that compaction stores durably would also help
  batch blocks, which still fetch every segment within `max_age`. They need catalog state, and were not built.
- **Revisions older than the lookback,** nearly half of all. Each refolded the lookback's oldest bar to learn
  that it changed nothing. That result is now kept for each key, so most cost a comparison. A revision inside
  the lookback also refolded the next bar every time, and now does so only if it reaches the bar's last record.
  Neither change was measured alone.

## Where partitions run

| option | outcome |
|---|---|
| An aggregator on every worker with streams, as before | Not kept. Each copy takes 0.3 cores, 0.2 GB and the lookback's segments, and a restarted worker folds the lookback again: 3.4 s on 8 threads |
| On gateways, beside ingestion | Not built. They would need plans, users' operators and a segment cache, and a burst already loads them most |
| Leased by the scheduler, with a standby that is promoted | Not built. Steps are deterministic, so nothing needs a lease, and promotion costs a failure detection |
| **Two workers by rendezvous hashing, both polled** | A host's failure costs nothing. The price is a second copy of each step on the network, 0.1 MB a series |

A worker receives a series for all keys, and its streams select theirs. Selecting on the host would send most
cells many times, because 250 streams and standbys of 450 keys cover all 8,000 fourteen times.

Two partitions are the default without a comparison, for lack of a quiet machine. Each host decodes every batch,
which is 11% of its time, so more partitions mainly spread the heap. Threads within a host close a step
faster at no such cost, and a scan of all keys now uses up to four.

## Fixed aggregators

The old aggregator changed its columns, keys and lookbacks in place, with a lock, sliced joins and a backlog.
Now that loading one takes 0.05 to 0.5 s in a warm process, a change starts a second aggregator, and all of
that is deleted. A past step is a pure function of the recording, on other threads.

## Results

`DeskBenchmark --classes live --recorded-minutes 5 --faults none --no-burst` with 500 streams, 150,000 events/s
and four workers, at 2d8c6c35 and with one change after it:

| measure | value |
|---|---|
| cores: workers, coordinators, gateways, stores | 2.3 to 2.4, 1.0, 0.8, 0.6 to 0.7 |
| lag p50, p99 | 96 to 100 ms, 180 to 238 ms |
| a step's arrival at the mirrors, after its as-of time | about 40 ms, of which the host's last fold took 20 to 25 |
| first windows, when all 500 start in 15 s on new processes | p50 30 s; 19 s once a host folded the whole horizon at the first request |

With 6.5 hours imported at 3,000 events/s, the feed at 150,000 and 21 watchlists of 300 bars running, five new
streams had their first window after 0.55 to 1.04 s, which includes the wait for its as-of time. The last had a
new aggregate. The cluster's first stream took 7.8 s.

The workers' resident memory was 15 GB, most of it heaps that had grown to their limit. With heaps of 2,000 MiB and
worker faults, at 3377cc03, workers ran out of heap and 96% of the windows were missing. Streams were also refused
memory that the steps had reserved. I suspect the buffers of past steps, which no reservation covers: several
computations ran at once, each with eight threads over 4 million rows. Now two run, over 1 million rows.

A shorter trial with that change and the same heaps, 10.4 GB resident, had first windows after 5 s (p50) and 12 s
(maximum), and lag p99 of 102 ms until a worker was killed. The other three then refused streams for lack of memory,
one still ran out of heap, and 15% of the windows were missing. So this load does not survive a fault in 12 GB.

## What was left

[A later entry](live-revisions.md) continues with each of these.

- The scheduler places streams without knowing the memory of hosts and mirrors.
- Refolds are 63% of a host's time. A revision of a busy key refolds its whole bar, because `previous` and
  `asof` have no summaries. In a burst both the revisions and the bars are ten times larger: lag reached 1.2 s,
  and lags and appends were under 250 ms after 7.2 s. Refolding only the rows up to the next record would fix it.
- A long bar is folded from all its records, not from partial sums.
- Each task of a replay folds its own lookback and tails. The watchlist with 300 bars replayed 73 windows, with
  the burst among them, at only twice real time.

## Wrong guesses and bugs

- The archive's search for a key's last rows counted versions that were not known yet. A replay then loaded no
  row, and took the key for one without records. Three property tests found it at their first run.
- I expected the segments to dominate an old refold. They are 13% of a host's time, and the joins 32%.
- Folding the new bar ahead of its as-of time was mostly wasted on busy keys, which always change again. It now
  skips the keys that changed at the last moment of the previous step.
- Reading only the end of a manifest is safe only from an ordinal that no segment straddles. Compaction can move
  a straddling segment's older rows into a segment that the next read omits.
