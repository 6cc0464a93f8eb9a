# The first run, and new expressions

## Problem

With cold JVMs and caches the main job ran at 0.3 to 0.6 times the speed of Polars, and the target is 1. With a new record
expression in each run, timed through the command line, it ran at 1.6 to 2.6 times, and the target is 5. **Both were missed.**

## Where a cold run's time went

A cold `daily` run cost the workers 17 CPU-seconds in a profile, against 1.4 warm: 8 in the compilers, 1.5 in SHA-256, 1.2
receiving, 0.9 writing the cache, and 3.5 in scans and tasks. The stores spent 1.9 sending 1.9 GB.

## Changes

| Change | Its own gain |
|---|---|
| Fetch only a segment's parts that the scan reads, verified by CRC-32C under a hashed index (e92fe57) | About 1.4 GB instead of 1.9, and no SHA-256 of them. Times are 8 of a tick's 18 bytes, so the gain is small here. One of six random columns is under 30% |
| Sample flows at a worker's start (2359cbd) | The workers' CPU time in the first run fell from 18.3 s to 6.3 s, for 10 s on each idle worker. One run each |
| 40 rounds of them instead of 12 | None: 8.2 s under the profiler, of which the compilers still took 2.8 |

The warm-up competes with whatever starts right after the cluster. An import of 100 million rows on 8 cores went from 11 s to 14 s,
while the two workers spent 14 and 15 CPU-seconds. Its thread has the lowest priority, but the compilers' threads do not. So a
script that imports and then runs once gains little or loses, and the cold ratios below omit that cost.

The ahead-of-time cache was not tried again. It holds no compiled code, and saved 0.2 to 0.5 s in
[node-jvm-options](node-jvm-options.md).

`benchmarks/main_job.py --rounds 5 --warm-ups 5` on a quiet machine, with both cases at once on 8 vCPUs each and one disk. These are
ratios to Polars in alternating trials; one trial of 0.3.0 timed out. Other changes of the release are included.

| Case | `intraday` 0.3.0 | 63de140 | `daily` 0.3.0 | 63de140 |
|---|---|---|---|---|
| cold | 0.35, 0.21 | 0.72, 0.60, 0.74 | 0.38, 0.39 | 0.40, 0.53, 0.47 |
| new expression | 2.05, 1.32 | 1.90, 2.13, 1.84 | 1.74, 1.18 | 1.72, 1.58, 1.53 |
| the same, from submission to finish | 3.33, 1.69 | 2.99, 3.67, 3.48 | 3.80, 1.93 | 3.85, 3.87, 3.56 |
| no cached bars | 3.35, 3.41 | 4.02, 3.91, 3.85 | 3.68, 2.52 | 4.61, 4.29, 4.48 |

## Why a new expression is slow

I expected the JIT to compile each expression's kernels anew. It does not: expressions share their kernels. The command's own
JVM takes 0.28 to 0.40 s, which alone exceeds a fifth of Polars' time for `daily` and about equals it for `intraday`.
[cli-startup](cli-startup.md) puts the floor of any JVM at 0.15 s. The rest is that runs 3 to 7 still share the cores with the
compilers, and that the new aggregate needs a scan of all rows. Only a native command could meet this target.

## What is left

A cold run still costs about 10 CPU-seconds: 2.4 in the stores, about 2 receiving and caching, 2.5 compiling, and 1.1 in the
gateway and coordinators, whose first request runs in the interpreter. `daily` has 7.6 at the speed of Polars. Not built: sending
with `sendfile`, receiving straight into the cache's file, and a warm-up of the gateway.

## A second attempt

The daily flow over 30 million rows, on 8 vCPUs of a busy machine. Each row is one restart of all nodes with empty caches, after
which the workers finished their warm-up. Figures are CPU-seconds. A restarted gateway also summarizes the segments again, which
is about 1.5 of the first run.

| Variant | A worker's start and warm-up | First run, all nodes |
|---|---|---|
| control, three times | 16.1, 18.0, 18.9 | 8.3, 8.5, 9.7 |
| an ahead-of-time cache for each role, trained on this very job | 15.3 | 7.4 |
| the JDK's thresholds for C1, twice | 18.5, 19.7 | 8.7, 8.9 |
| and no C2 for the Vector API's emulation, method handles and class generation | 17.0 | 8.7 |
| less inlining in C1 (kept) | 16.3 | 7.6 |

Only a difference of about 1 exceeds the noise, so even the kept row is barely established. The ahead-of-time cache is no longer
a real option for workers and gateways: with an incubator module the JDK archives no module graph, and then links no classes ahead
of time. I had expected class loading to matter, but it is 3% of a worker's first run, and the compilers are 62%. In the warm-up they
are 72%: about 9,700 methods in C1 and 1,500 in C2, of which no package has a quarter. After it, 49 deoptimizations followed in
seven runs, none of them costly.

Two further changes were kept:

| Change | Its own gain |
|---|---|
| The gateway compiles the sample flows at its start (365bf39b) | Its CPU time in the first run after an import went from 0.91 to 0.42 s. One run each |
| A scan fetches no times of a segment that lies within one bar (04a2d719) | Times are 9 of the 14 bytes that `daily` reads of a row. At 30 million rows most segments hold two days, so the caches only went from 457 to 402 MB |

Workers that far outnumbered their host's cores had only C1, which emulates the Vector API. They now have C2 as well, at ten
times its thresholds. These are the means of eight idle workers of two processors, side by side, after about 35 s:

| Compilers | CPU-seconds | Resident MB |
|---|---|---|
| C1 only, as before | 1.9 | 83 |
| those of other nodes: early C1, and C2 | 2.9 | 94 |
| early C1, and late C2 | 2.2 | 92 |
| C1 at the JDK's thresholds, and late C2 (chosen) | 1.6 | 82 |

Pausing the warm-up while the host is busy was not built. It would return about 3 s to an import that follows the cluster's start, and
add most of that to the first run. Priorities cannot do it either: each node has its own session, and Linux's automatic groups
divide the CPU between sessions before they look at a thread's priority.

### Result

**Every target was missed.** `benchmarks/main_job.py --rounds 5 --warm-ups 5` alternated three times with 0.3.0 on an otherwise idle
machine. Both cases ran at once, on 8 vCPUs each and one disk, and all answers equalled those of Polars. 125cea5e was installed from
the release archive, and 0.3.0 ran from a checkout. Other changes of the release are included.

| Times Polars' speed | `intraday` 0.3.0 | 125cea5e | `daily` 0.3.0 | 125cea5e | Target |
|---|---|---|---|---|---|
| no cached bars | 3.66, 3.57, 3.66 | 3.83, 3.71, 3.76 | 4.11, 3.86, 3.87 | 4.05, 3.96, 4.29 | 5 |
| another parameter, with shared bars | 7.21, 6.78, 7.12 | 6.71, 6.84, 6.77 | 11.5, 11.7, 12.3 | 10.9, 10.1, 10.8 | |
| new expression, through the command line | 1.63, 2.08, 2.10 | 2.95, 2.44, 2.23 | 1.48, 1.74, 1.69 | 2.19, 1.85, 1.90 | 5 |
| the same, from submission to finish | 2.40, 3.14, 3.19 | 4.33, 3.51, 3.19 | 3.13, 3.63, 3.29 | 4.07, 3.36, 3.74 | |
| cold | 0.40, 0.45, 0.43 | 1.07, 0.73, 0.26 | 0.26, 0.35, 0.34 | 0.55, 0.28, 0.57 | 1 |

| Seconds | `intraday` 0.3.0 | 125cea5e | `daily` 0.3.0 | 125cea5e |
|---|---|---|---|---|
| Polars | 1.37, 1.61, 1.59 | 1.54, 1.54, 1.38 | 0.87, 0.94, 0.89 | 0.81, 0.88, 0.87 |
| no cached bars | 0.38, 0.45, 0.43 | 0.40, 0.42, 0.37 | 0.21, 0.24, 0.23 | 0.20, 0.22, 0.20 |
| shared bars | 0.19, 0.24, 0.22 | 0.23, 0.23, 0.20 | 0.075, 0.080, 0.073 | 0.074, 0.087, 0.081 |
| new expression | 0.84, 0.78, 0.76 | 0.52, 0.63, 0.62 | 0.59, 0.54, 0.53 | 0.37, 0.47, 0.46 |
| cold | 3.5, 3.6, 3.7 | 1.4, 2.1, 5.4 | 3.4, 2.7, 2.7 | 1.5, 3.1, 1.5 |
| import (target 10) | 31.0, 16.0, 16.8 | 19.8, 19.3, 19.6 | 31.7, 16.1, 16.7 | 19.9, 21.0, 20.1 |

Runs without cached bars are no faster than in the trials of 63de140 above, and about level with 0.3.0. The command's own time is 0.17
to 0.23 s, against 0.26 to 0.31 s. Imports were slower on this machine for both releases, and still take a fifth longer than in 0.3.0.
Two cold runs took two to four times as long as the best. I suspect the two clusters' writes to one disk, but did not trace them.

## Method profiles, trained on the desk

To find the most that JDK 25's ahead-of-time cache can gain, each role's cache was trained on half of the desk's load itself. The caches had 42 to 66 MB. Coordinators and stores
also had linked classes. Workers and gateways replay profiles without them, because the Vector API is an incubator module. Loading that module at run time instead makes the cache's creation fail.

A cluster with the caches and one without started at the same time on the same 16 shared vCPUs, imported daily bars of 3,000 instruments, and took their load at once. Figures are each
role's CPU-seconds since its start, and in parentheses those of its compilers.

| load | cache | coordinators | gateway | workers | interactive p50; slowest, s |
|---|---|---|---|---|---|
| interactive runs and 100 streams for 45 s | no | 70 (24) | 63 (27) | 195 (75) | 0.14; 1.6 |
| | yes | 72 (32) | 64 (28) | 192 (75) | 0.14; 1.8 |
| interactive runs for 20 s, three seeds | no | 35 (14), 43 (17), 45 (17) | 40 (19), 44 (20), 46 (21) | 109 (55), 127 (60), 131 (64) | 0.37, 0.44, 0.33; 3.0, 6.0, 4.1 |
| | yes | 34 (16), 41 (20), 41 (20) | 37 (18), 42 (20), 43 (20) | 107 (54), 123 (60), 127 (62) | 0.36, 0.52, 0.34; 3.1, 5.2, 3.1 |

**Profiles make the compilers start sooner, not work less.** The total fell by about 3%, and the coordinators compiled more. The streams' first window came 1 s sooner, in one trial. A
cache that users could record without a real load would gain less, so none was added. Only a JDK that caches compiled code can remove this cost.

## Partitions in the sample

In three alternating trials, e2ee3234 ran `intraday` cold in 2.6 to 2.7 s, and release 0.5.0 in 1.9 to 2.1 s. The sample has 1,000 keys, and blocks are partitioned only from 1,024 on, so the warm-up had never run the code that writes and reads real intraday blocks.
Its flow with minute bars now has partitions. Two pairs ran side by side on 8 vCPUs each of a busy machine, and changed their cores between the trials:

| | cold run, s | the workers' CPU-seconds in it | in each of the next ten runs |
|---|---|---|---|
| before | 3.24; 3.59 | 16.2; 18.6 | 3.9; 4.1 |
| with partitions | 2.76; 3.33 | 13.7; 17.7 | 4.0; 4.0 |

That is 5 to 15%, and does not explain the whole loss. A cold `daily` run's profile had 13 CPU-seconds: 4.7 in the compilers, 1.2 in the scan, 1.2 in writing segments to the host cache and 0.8 in the collectors. The speed of Polars allows 7.6.
The warm-up still runs no stage, and the two workers used about 70 CPU-seconds during an import of 30 s.
