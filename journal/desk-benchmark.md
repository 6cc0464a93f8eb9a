# The desk benchmark

## The problem

Release 0.3.0 met its own benchmark, whose runs mostly published summaries, had short lookbacks and ran beside 50 similar streams. The new load is described in `docs/performance.md`. One program measures both releases through the HTTP API.

## Choices

- **Checking at full width.** The reference evaluator searched a key's records linearly, and holds each as an object. It now uses a binary search. A minute flow is checked 20 minutes into a session, which needs only that part of 26 sessions. A pooled forecast is checked in the first session of the data, and at its full lookback over 30 keys. At 8,000 instruments the checks had not ended after two minutes.
- **Closes are not rounded.** With prices in cents, many sums of returns would be zero up to rounding, and two correct evaluators would rank them differently. This is reasoned, not measured.
- **Ticks are a function of their id,** so any interval is generated alone and a revision needs no state.
- **Ten sessions of the feed** are sessions of 3 minutes with one-second bars, so that they fit the 30 recorded minutes.

## What failed

- **Four machines of 8 vCPUs** had enough disk, but one TCP connection between two of them carried 61 MB/s. With the daily classes alone, interactive p50 was 13 s while the workers used 2 of 8 cores. Each of 8 workers held 3.4 GB of blocks, and fetched 620 for the 230 that it computed. Placing tasks by time range should reduce that, and was not tried.
- **A coordinator on the 8 GB disk of two workers' caches** halted under release 0.3.0, when the caches filled the disk.
- **Six concurrent imports of ticks, split by known time,** revise each other's records and so start again. Each import kept its pooled arrays meanwhile, and the gateway's 3 GB heap ran out after 50 s. With soft references the same 83 million rows were imported in 135 s on a busy machine. The restarts remain, so the benchmark splits ticks by event time.
- **The Java client of a newer build** sent fields and an encoding that release 0.3.0 refuses, which voided one baseline and the streams of another. Unset fields are now omitted, and `--cbor` selects the old encoding.

## Where the time goes

Workers' cores, with each group of classes alone on 32 vCPUs: daily 12, minute 12.6, large 8.5 (from 169 core-seconds a run), and live 6.4 with 3.5 in the other roles. Together they exceed the machine, also before a quarter or half of the workers are down.

| commit | trial | outcome |
|---|---|---|
| 672d1144 | all classes, 50 s and 70 s, from cold | 153 of 210 interactive runs unread, lag p50 21 s, minute and large runs missed their task deadlines |
| 25138fdf | all classes, 25 s and 60 s, 4 workers | 80 of 180 unread; see [long-runs](long-runs.md) for the changes |
| b78ae103 | the same with 8 workers | 60 of 180 unread |

At 96946b9d, eight minute runs computed 50,500 bar blocks and fetched 40,496. A third of a worker's samples were at the first read of a newly copied block, probably page faults in fresh native memory. A large run spent 25% in ranks and 13% in the panel.
