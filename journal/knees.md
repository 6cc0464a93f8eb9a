# Where the system breaks

## Problem

The desk met its old target at its usual load, but nobody had raised that load until something failed, and no published trial on one machine had checked its values. [Capacity](../docs/capacity.md#beyond-the-capacity) has the resulting limits.

## Checks that finish

The checks of a whole trial took 9 minutes at da1a56b8. After 90 s on 32 vCPUs, only that of the large run was left. Its flow takes `first_release` of a lookback in each of 1,950 bars, and 1,800 of those precede the data. The reference evaluator
evaluated every operator there for each of 8,000 keys, although all keys had the same nulls.

| option | outcome |
|---|---|
| Check fewer keys or a shorter lookback | Rejected, because it samples less |
| Recompute the hashes with the other executor | Not built. Both executors share the kernels, so it is no independent check |
| **Evaluate a time series once if every row that it reads is equal for all keys,** and look up a node's argument rows once instead of once for each key | Chosen. It compares the rows' bits, so it assumes nothing about the flow |

The two changes were timed only together. The same 12 checks now take 62 to 123 s.

## The whole desk on 32 vCPUs

Each trial is `DeskBenchmark --warm-up 60 --seconds 50 --drain 20 --recorded-minutes 8` with its faults and checks, and with one quantity raised. The shorter recording lets the results fit the disk. Release 0.6.0 and f3488d56 alternated once for each load, on one
machine with at most 0.2% of steal. The benchmark was that of f3488d56 for both. A run is unread if it has not ended 20 s after the load. Each cell has 0.6.0 first; times are seconds.

| raised | seed | interactive p50 | p99 | lag p99 | first window p50 | unread | disk busy, % | idle, % | checks passed |
|---|---|---|---|---|---|---|---|---|---|
| `--rate-factor 2` | 832 | 0.51; 0.35 | 3.2; 1.2 | 0.78; 0.43 | 10; 6.4 | 13; 10 of 826 | 85; 88 | 19; 25 | 10 of 10; 12 of 12 |
| `--rate-factor 3` | 834 | 3.2; 1.05 | unread; 10.5 | 0.56; 0.46 | 8.6; 8.8 | 105; 70 of 1,239 | 85; 78 | 19; 18 | 9 of 9; 9 of 9 |
| `--streams 2000` | 831 | 0.31; 0.29 | 1.4; 4.4 | 0.90; 1.05 | 26; 19 | 6; 7 of 414 | 67; 57 | 26; 25 | 10 of 10; 12 of 12 |
| `--feed-rate 450000` | 833 | 0.47; 0.29 | 2.1; 2.4 | 0.73; 0.32 | 47; 33 | 15; 0 of 414 | 54; 46 | 10; 25 | 10 of 10; **11 of 12** |

No stream failed. A class without a finished run has no check. The twelfth check of the last row was not a wrong value: the gateway [refused](bugs/bug-later-records-refuse-published-definition.md) its batch run, because the overloaded feed had made most records late.

- **Runs: the disk.** Twice and three times the rate both wrote 550 to 580 MB/s, which is this disk's slow mode. Three copies share it. At twice the rate, `fsync` was 99 of a typical run's 359 ms, and 365 of the slowest 5%'s 1,129. Large runs got nothing.
- **Streams: cores and pauses.** The slowest 5% of the runs waited 663 ms for cores and 431 in pauses. No large run ended, although a quarter of the host was idle. That was not traced.
- **Feed: the burst.** Ten times 450,000 events a second left the streams behind for 24 s. The slowest runs waited 915 ms for cores and 776 in pauses.

## Small clusters

Three testers, all models, raised one quantity at a time at e7443157, with kills and pauses of every role. Each had 4 vCPUs of a busy machine, which its clients and often a second cluster shared, so the rates are lower bounds. Clusters had 3 coordinators, 3 stores,
2 gateways and 2 or 3 workers of 950 MiB, unless a row needed fewer. Each row is one trial. They compared values with oracles of their own, and found no lost or wrong one. Their load scripts are not in the repository.

| quantity | knee | beyond it |
|---|---|---|
| small runs of 40 users | 65 a second | With 3,000 clients, submissions [waited a minute](bugs/bug-submissions-starve-gateway.md) and the rate dipped to 9. It drained in 27 s |
| runs over 3,000 keys; previews; sweep members; pipeline runs | 12; 11; 80; 120 a second | They waited for up to 90 s. The pipelines had no faults |
| workers | none up to 12 | With 24, [spares all start at a failover](bugs/bug-spares-all-start-at-failover.md) |
| one flow name | 50 clients | They [overtook each other](bugs/bug-overtaken-submissions-starve.md) |
| waiting runs | 75,000, or 16,000 of 20 kB | `QUOTA_EXCEEDED`, but a [full shard stalled](bugs/bug-full-shard-stalls-coordinators.md). The scheduler's coordinator held 795 MB of its 1 GB |
| submissions at `max_active_runs` | 1,600 clients | [Coordinators exited](bugs/bug-refused-submissions-kill-coordinator.md) |
| sweeps that are planned at once | under 100 | [The gateway exited](bugs/bug-concurrent-sweeps-exhaust-gateway-heap.md) |
| keys of a batch run | a million: 1 run a second | Replays take turns. Twenty were unfinished 2 minutes after the load |
| 90% revisions of 4 million records | 4 runs a second | They waited, and drained in 78 s |
| readers | 20 to 30 downloads of 800,000 rows a second | 429 at 2,000 readers. With large windows, [the gateway exited](bugs/bug-downloads-of-many-keys-kill-gateway.md) |
| feed | 1.1 million rows a second; streams lag from 150,000 to 500,000 | A lag of up to 56 s, and current 59 s after the load fell |
| one key with 95% of the feed | 150,000 rows a second | At 400,000 a lag of 27 s, and current 26 s after the load fell |
| revisions in a feed | none up to 90% | |
| late rows up to 600 bars deep | 20,000 to 60,000 rows a second | A lag of up to 151 s. One of two trials was not current 120 s after the load fell |
| keys of a feed | 50,000 lag, and 200,000 stall | [No recovery](bugs/bug-key-burst-kills-workers.md), also with [keys that expire](bugs/bug-expired-keys-stop-stream.md) |
| streams over 200 keys; subscribers that do not read | none at 3,500; none at 5,000 | |
| open producers | 4,000 to 6,000 | [The catalog saturated](bugs/bug-expired-producers-stop-catalog.md) after a pause |
| Kafka sources | 250,000 records a second in all | They catch up. Another feed's acknowledgement took up to 15 s |
| Kafka sinks | 380 on a gateway, at 64 partitions | [The gateway exited](bugs/bug-many-sinks-exhaust-gateway-heap.md) |
| seals | 1,200 of 100 wide datasets | [A start took 47 s](bugs/bug-coordinator-start-reads-every-seal.md) instead of 8 |

## An hour's soak

One such cluster ran 6,975 runs and 243 sweeps with a retention of 15 s, 453 imports, a feed of 10 million rows, 457 streams and 3,674 subscriptions. It had 23 kills and 49 pauses, and one node of each role was never killed. Its nodes used only about one core.
No node exited and no run failed. 148 million batch values and 29,110 live windows equalled an independent model. One read of an evicted run timed out while another cluster saturated the cores.

| at minutes 10; 30; 60 | live heap, MiB | threads | descriptors | disk, MiB |
|---|---|---|---|---|
| coordinator | 20; 21; 23 | 104; 113; 114 | 226; 236; 237 | 53; 134; 183 |
| store | 14; 16; 20 | 117; 117; 121 | 195; 198; 203 | 90; 239; 415 |
| gateway | 32; 57; 80 | 128; 155; 210 | 205; 207; 197 | 0 |
| worker | 68; 104; 125 | 135; 143; 133 | 205; 211; 206 | 0 |

The worker's heap was flat for the last 13 minutes, and the gateway's threads had reached their limit. **The gateway's cache of input times and the host cache (92; 273; 548 MiB) still grew.** Both have limits in the code, which the hour did not reach.

## Leads

- At 76,000 waiting runs the scheduler's coordinator has four fifths of its heap live, and the limits admit 100,000.
- A shortage of descriptors makes stores log intact copies as corrupt or unreadable.
- After 67 default seals of 3,000 datasets, the default listing of snapshots is refused.
- A memory limit, very many segments and the removal of dead workers after 15 minutes were not tried.
