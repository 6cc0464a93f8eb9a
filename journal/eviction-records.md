# What an eviction records, and what it may use

## Problem

Testers found an evicted result that could not be recomputed, full stores that could not evict, and three ways in which rows never expired. The repair had to work for what 0.6.0 had evicted already.

## The run that recomputes a window

| option | outcome |
|---|---|
| Evict the publications of each run separately | It leaves the evictions of 0.6.0 unreadable |
| Read each window's run from the provenance in the blob of hashes | Chosen. That blob has always named it, so no format changes. The run's submission has the schemas, the snapshot, the calendar version and the input flows |

The windows of input flows are pinned by their reader, and [no calendar change](calendar-maxima.md) makes it need others.

## Space for the hashes

| option | outcome |
|---|---|
| Write with the priority of a feed | The reproduction had 96 kB free, but a feed can leave nothing, and the hashes take up to 512 KiB |
| Make feeds leave a reserve | It does not help a store that is full already, and a feed may use all space |
| Let the blob exceed the store's space | Chosen. A store leaves 256 MiB of its disk free, and evictions may use half of that. The store recognizes the blob by its lease, so the protocol has no new priority |

## Blobs of several publications

A commit over evicted and new windows, or one that overlaps another, becomes several publications or a part of one. Cutting tasks at those bounds would miss the overlaps, and the windows that are evicted while a task waits. The shard counts a blob's publications instead, in a record that only such blobs have.

Only the chosen options were built.

## Test

`RetentionModelTest` applies random runs, streams, pins, expiries and restarts to a shard. After each step, every published window is visible once and every kept window is stored. At the end, only pinned windows are stored, every other blob is dead, and without pins the usage is 0. Reverts and calendar changes need workers, so `RetentionIT` and `CalendarRecomputationIT` cover them on clusters. The negative seeds of the deterministic simulation add retentions and two evicting gateways to its faults.
