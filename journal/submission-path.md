# One disk write before a run starts

## The problem

In a mix at half of the desk's rates on 16 cores, with faults, an interactive run spent a mean of 168 ms in `submission`,
against 27 ms alone. We suspected the planning, and the permits for segment reads that all requests share. A wall-clock
profile of the gateways showed otherwise:

| part of a submission | share of its time |
|---|---|
| two catalog writes for the fence, and the claim of the flow's name | 28% |
| the quota's reservation and its release, each a read and a write | 26% |
| two or three catalog writes for the name, the version and `@latest` | 20% |
| the gate's command | 14% |
| planning, with all its reads | 9% |

Under load a Raft write took about 20 ms in the mean, and the reads hardly showed.
So the number of serial writes mattered, and little else. A sweep also wrote its 200 versions one at a time, for 1.5 s.

## What changed

- **The fence reads the leader's clock.** It had logged an empty command only to get a time after all earlier tokens. `ReadRequestFence` gives the time that the next entry would get, the last logged time, and the stamps of the targets. An overtaken request is therefore still refused before its run starts.
- **Reservations are in the memory of the catalog's leader.** They last for milliseconds, and need an order, not durability. The price is that a change of that leader forgets the submissions under way, so a user can exceed a run quota by those.
- **One command, `PutEntries` (now `RecordSubmission`),** writes the name, all versions, the streams and `@latest`, while the run executes.
- The reads of access rules, seals, the cluster's load and the quota's usage overlap.

| option that was rejected | why |
|---|---|
| Register the version before the gate's command, together with the reservation | That is also one catalog command, but it precedes the run. A submission that the gate refuses would move `@latest`, and replace a version's stream with a run that does not exist |
| Give each shard an eighth of the quota | A user above an eighth in one shard needs the other shards' unused parts, and revoking those is a protocol of its own |
| A count of possibly active runs in the catalog | Upstream runs, retries and restores change the true count without it |

## Figures

A script on an idle cluster of 3 coordinators, 3 stores and 2 workers on 16 cores. Twenty users with default quotas submit small
flows over 20 keys. The two versions alternated twice. All times are milliseconds.

| | before | after | from |
|---|---|---|---|
| request until the run starts, p50 | 12.4, 12.5 | 7.1, 7.3 | the writes |
| response, p50 | 21.8, 21.9 | 13.9, 14.1 | the writes |
| a sweep of 200: until its first run starts | 175, 153, 166, 151 | 105, 82, 105, 82 | the writes, no gate read for each member, and 8 planning threads instead of 4 |
| a sweep of 200: response | 802, 724, 765, 693 | 230, 186, 262, 171 | also one command for its versions |
| 500 streams from 50 threads, in all | 1,480, 1,410 | 1,180, 1,250 | the writes |

The changes to a sweep's planning were not timed apart from the others. In the mix, with one trial each and the same seed, the
mean of `submission` fell from 168 to 35 ms for interactive runs, and from 435 to 22 ms for minute runs. The second trial
also had a new scheduler, and its runs were no faster in all, because they waited for cores.

## Wrong guesses

- **The first window of 500 new streams is not a matter of submission.** They are submitted in about a second.
- **A killed leader costs little.** At 25 runs a second on an idle cluster, killing a coordinator delayed the slowest run to 155 and 173 ms, in one trial each of two coordinators. The return of its leadership delayed one to 164 ms.
- **A sweep's members share little work that is cheap to share.** Of 6 ms of planning for each, parsing is 11%. The rest depends on the parameters, and is spread over code that is not compiled yet.
- **Heartbeats and RPC are not the coordinators' largest cost.** In the first 75 s of load, the JIT compilers took 37% of the coordinators' CPU time, and 30% of the gateways'.

## Segment reads

The note on bars whose records are all late needs the earliest record of every bar, which a segment's delay histogram does not
have. So the first submission over new content still reads segments. That scan was 2% of the gateways' CPU time. It now ends
at the first keys that give each bar a record on time, but it still loads each whole segment. Moving the count to the workers would remove
it, and would report the note only when the run ends.

## Polling and request slots

Polls of 250 ms were 3.5% of the gateways' CPU time in the mix. A poll returns as soon as its run ends, so a longer one delays no result. Its wait is now 1 s, and
doubles to 8 s while the run publishes nothing. Longer waits would delay the failover from a paused gateway, which takes 3 s plus the wait.

4,080 waiting requests, all within their users' quotas, had made a gateway refuse feeds and its liveness check. Each class of request now has its own slots.

## Round trips

On 1,000 nodes a submission took 126 to 176 ms, and a minute run's about 1 s. A probe in `ClientConnection` delayed every request between nodes by 10 ms, and logged it.
A read then takes 2 to 3 round trips: one to the leader, and one or two for its shared confirmation. Before the gate's command, an analyst's submission made these reads in series.

| read | how often | now |
|---|---|---|
| the users, and then their token epochs | after 2 s without one | refreshed in the background for a minute after a request |
| seals, snapshot and access rules, as three requests | always | one `ReadSubmissionState` |
| the calendar's changes | after 1 s without one | refreshed as the users are |
| the run of the idempotency key | always | overlaps the checks of the inputs |
| up to three manifests and a small segment, for the notes on late records | for most ranges | lists of up to 1,024 segments, and segments of up to 512 KiB, are cached |
| the fence | always | part of the first read. Only a stream that is 1.5 s old reads it again, since no younger request can have been overtaken |
| the reservation | always | one round trip: only its removal asks the quorum, which confirms the whole term |

No maximum age changed. **The limit** is 3 round trips: one confirmed read, and the way to the shard. The common case now has about 7, and 2 to 3 of those are the lookup of a repeat.

The desk's interactive and minute classes ran over 300 instruments, on 4 cores of a busy machine, with 2 gateways and that delay. The old version ran once and the new one twice, not alternately.
The changes were timed only together; each removed read is worth 20 to 30 ms here.

| `submission`, ms | before | after |
|---|---|---|
| interactive, mean | 225 | 94, 109 |
| interactive, middle half | 243 | 93, 102 |
| minute, mean | 160 | 86, 92 |

The response also lost a read: a name's versions are fetched while the run is submitted, and a gateway caches those that it writes. A name's lock now covers only the command of a new definition.
The first run of a known version is looked up once in 3 s, which is the least time that a forced recovery observes a group.

**Minute runs** loaded every segment of their range, up to 1 GB on each gateway, for the note on late bars. The scan now reads only the keys and times of a segment that has an index. It starts with segments that
do not overlap, and skips another if all its bars already have a record on time. Its notes are the same. The saving at full size was not measured.

| option that was not built | why |
|---|---|
| Reads under a leader's lease, without the confirmation | They would depend on clocks |
| The shard recognizes a repeat, instead of the lookup | It saves about 2 round trips, but every error of the planning and admission would need the lookup after all |
| A warm-up of the planner | The desk's profile has 7.6 ms of CPU time for each submission, in code that has run a few hundred times. A gateway that runs for days would gain nothing |

**On one machine they gain little.** The whole desk ran on 32 vCPUs at f3488d56 and at 02e5d17d, which also has other areas' changes. Only the seed 853 compares, because the older build's other two trials had steal.
The middle half's `submission` went from 28 to 26 ms, the interactive p50 from 0.182 to 0.169 s, and the p99 from 0.58 to 0.68 s. With the seeds 851 and 852, the newer build had a p99 of 1.50 and 0.69 s.
Round trips are short there. What takes the rest, beside the planner's CPU time, was not measured.

The rise from 20-23 ms in 0.6.0 to 26-28 ms was not explained. Another trial, on a faster host, had 19 ms before these changes.
