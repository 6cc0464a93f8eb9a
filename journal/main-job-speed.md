# The main job, from submission to publication

## Problem

The target is 3x exact, preloaded Polars on 8 cores for the whole cluster, and 5x (`intraday`) or 10x
(`daily`) with shared stage 1. The [baseline](baseline.md) gave 1.5x and 1.2x, and 3.4x and 3.2x.

## Roofline

Runs keep the 8 cores about 90% busy, so CPU time is what counts. CPU-milliseconds for a run without
cached bars, at f10caf8 on a quiet machine (the last variant in [node-jvm-options](node-jvm-options.md)):

| part | `intraday` | `daily` | floor for `intraday` |
|---|---|---|---|
| stage 1 | 1,760 | 1,010 | 400, estimated in [segment-scan](segment-scan.md) |
| stage 2, encoding and window hashes | 570 | 120 | 200, a guess; 63 of it is SHA-256 |
| workers: transfers, blob hashes, collector, compiler | 640 | 320 | 170: one hash, and 225 MB at 2 GB/s |
| 3 stores | 720 | 190 | 440: three hashes, 225 MB received, and the 145 that `dd` takes |
| 3 coordinators | 330 | over 90 | near 0 |
| total | 4,020 | over 1,730 | about 1,200, or 0.15 s |
| wall time | 0.54 s | 0.24 s | |

SHA-256 runs at 1.2 GB/s here, and `dd` syncs three copies of the 75 MB output in 0.12 s. The run is
about 3.5 times above its floor, and half of the distance is stage 1.

## Changes

Most were measured only while other work loaded the machine, where equal code varied by 1.5x.

| change | its own gain |
|---|---|
| stage 1 | about 2x of that stage: [segment-scan](segment-scan.md) |
| stage 2 (a9678a5) | 2x to 4x of that stage |
| G1 and a heap that never shrinks | a worker's CPU time from 6.0 s to 4.9 s a run |
| no optimizing compiler in a small cluster's coordinators | 0.2 to 0.3 CPU-seconds a run in the first minute; no clear change in wall time |
| parts of 4 MiB instead of 2, to halve the token checks and fsyncs | not established: the comparison ran at a load average of 195, and was abandoned |
| direct I/O in stores | none: 193 to 230 ms against 118 to 150 for 224 MiB, so not adopted |
| caching Jackson readers in the transport | not built: their creation is under 1% of a coordinator's profile |

I expected the output path to be the bottleneck, because every byte is hashed five times and written
three. It is about a third. I did not expect the coordinators to matter, and at first they took over a
core: Raft heartbeats of nine groups, and compiling the code that handles them.

## What is left

- The JVMs need many runs to warm up. `daily` took 0.30 to 0.39 s in its runs 5 to 10, and 0.24 to 0.27 s
  after 30 more runs (0.37 s in one of five variants). The benchmark's default is 8 untimed rounds.
- `daily` with shared stage 1 is bound by fixed costs: only about 130 of its 600 CPU-ms are stage 2.
- A cold run downloads 1.8 GB, hashes it and writes it to the workers' caches. Reading only the columns
  that a flow uses would need a hash for each column.
