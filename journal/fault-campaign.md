# Checking the promises from clients' histories

The simulation drives the state machines, but not JRaft, RocksDB, the sockets, the pack files or the
engine. The promises are about what clients see from all of them together. This check was written
by a model that wrote none of the system.

## What is promised

Besides the six promises ([guarantees](../docs/guarantees.md)), the manual promises these, and the
campaign checks them:

| promise | check |
|---|---|
| A repeated idempotency key returns the first run | `RESULTS_STAY_VISIBLE` |
| A succeeded run has all its windows; a broken download is never taken for a whole one | `RESULTS_STAY_VISIBLE`, `VALUES_ARE_POINT_IN_TIME` |
| Provenance survives a roll-up | `RESULTS_ARE_IMMUTABLE` |
| An import is atomic and can be repeated; a repeated batch gets its first known time; a refused batch is not stored | `INPUT_IS_RECORDED_ONCE` |
| Compaction keeps every version, its order and old snapshots | `INPUT_IS_RECORDED_ONCE`, `VALUES_ARE_POINT_IN_TIME` |
| Nothing is added at or before a frontier | `SNAPSHOTS_ARE_COMPLETE` |
| A cancelled or failed run can be retried | `CLIENTS_FINISH` |
| A node with an old, empty or corrupt disk only needs starting | `NODES_RECOVER`, reported by the injector |

## Design

- **The recorder has its own HTTP client.** The Java client hides its retries, and the checker must know
  whether a refusal followed a transmission with an unknown outcome.
- **Expected values come from what clients sent**, not from the export. The export only decides whether
  a batch with an unknown outcome was recorded. Values are integers, so the comparison is exact.
- **Partitions are a loopback proxy** that holds bytes and delivers them after healing, as TCP would.
  That needs no privileges, and produces the late messages that zombies send.
- **Crash points are a Java agent** that instruments 22 named steps, so production code has no switches.
  `StepTest` fails when a rename would silently disable one.
- **Each role has its own sequence of faults**, so up to four overlap. The cluster is then seldom
  healthy: 9 commits a fault, against 34 with two at once. Both were run.

## Runs

The machine's 32 cores were shared with builds and benchmarks, at load averages of 50 to 330, so the
times say little about an idle cluster. Clusters have 3 or 5 coordinators, 4 stores, 2 gateways and 3
workers.

| seeds | seconds | faults | result |
|---|---|---|---|
| 1, 2 | 60 | 131 | no violation |
| 3 to 5 | 330 | about 660 | **two clusters lost their quorum for good** (finding 1) and were stopped; seed 4 passed |
| 6 to 8, two faults at once | 240 | 243 | finding 1 again; **two streams failed needlessly** (finding 2); finding 3 |
| 3 to 5, after fix 1 | 400 | 695 | one false alarm (below), no violation; finding 2 in responses |
| 9, 10, after fix 2 | 270 | 388 | no violation, failed run or internal error |
| 3 to 7, commit a231a24, on 12 saturated cores | 400 | 855 | **one `CLIENTS_FINISH` violation** (finding 5); 2 runs failed at the deadline and were retried |

`FaultHistory` also ran for 480 s against three separate 2-core machines with TLS (commit f77d1d0),
through 4 partitions, a power loss of one machine, and 3 of all machines that dropped unsynced writes.
It found no violation or warning in 6,859 commits, and the longest recovery took 19.6 s.

After the changes to the stores and the log, one run of 330 s on the same kind of machines (commit 466a454)
had 4 partitions of 20 s, two of them one-way, and 3 power losses of all servers. It found no violation or
warning in 3,835 commits. The longest recovery from the end of a lease took 18.5 s. The longest gap in a
subscription was 47 s; `cluster up` took 26 to 32 s after a power loss. In one restart a [log
copy](vote-gate.md) and an election used the same term. JRaft logged that as an error about two leaders,
the copy stopped, and the group elected its leader again 1.5 s later.

## Findings

No run showed a wrong value, a lost or repeated input, a changed result or an accepted stale write.

1. **One flipped bit stopped a cluster.** In a coordinator's one-byte `format_version`, it looked like a
   newer release, so the node refused to start instead of discarding its state. The vote gate then kept
   the next restarted peer out too. The file is now redundant, and damage is quarantined.
2. **Unreachable was reported as lost.** With four stores, one never had the blob and said so, while the
   three holders were restarting. The read failed with the permanent `BLOB_NOT_FOUND`: clients got status
   500, and three such attempts failed a live stream. A test with three stores and three copies cannot
   show this. A blob is now lost only if every store has answered.
3. **A compaction read its manifest before it had the lease**, so it could read blobs that another had
   just retired, and answered 500. The cause was inferred from the code and the timing. It now checks
   the manifest again under the lease.
4. **The 60 s deadline ignored the time in which all coordinators were down**, so a 15 s restart extended
   it to 70 s. This was found by reading, after recoveries of 52 and 54 s. The deadline now also counts
   wall time.
5. **A replay of 12,708 windows missed the client's 4-minute timeout** (seed 5). It had finished 41% of
   them and was still advancing, at a load average of up to 300. The same shape without faults (100 ms
   bars over one imported segment of 54,000 rows, the campaign's JVM options) cost release 0.1.0 7.8 to
   13.8 CPU seconds in four replays, and 0.35 in a warm batch run. At each step the live aggregator scanned
   all of a segment's rows that were not known yet, which is 600 million visits here. A task runs at nice
   5, so among 25 runnable threads a core it gets about 3 CPU seconds in 4 minutes. That accounts for the
   41%, and `PendingSegment` was at fault, not the recovery. It now splits its rows by known time.

## Mistakes of the harness

- **It passed a build without the token checks** (29 faults). Zombies woke after their successors had
  committed, so the order check rejected them anyway: a count of rejected zombies does not show that
  fencing works. `ZOMBIE_COMMIT` now pauses a worker before its commit, holds the successor before its
  own, and resumes the zombie first. The same mutation then failed with four such faults: it published
  blobs that the stores collected, and `CLIENTS_FINISH` reported the unreadable windows. A build without
  the known-time filter failed at once, with 565 violations.
- **It read a missing metric as 0.** A starting coordinator has no `recovering_group_count` yet, so the
  next fault began before it had caught up, which the manual forbids.
- **It reported a recovery of 62.6 s** that took at most 21.3 s. A recomputation had confirmed 423
  windows, which leaves no provenance, and the checker measured to the end of the whole task. A later
  attempt's start now counts as evidence of that commit. The limit is unchanged, and the saved histories
  were checked again, not rerun. The gate's author reviewed the change and found it too lenient for
  runs that reuse others' windows, so it applies only to replays and recomputations.

## Not covered

This list is that of release 0.1.0. The [last section](#the-check-of-release-040) has today's.

- SIGKILL keeps the page cache, so only those 7 power losses could have shown a missing fsync.
- Full, slow and failing disks are injected at the write calls, not in the file system.
- Workers' cache files are unlinked, so the campaign cannot damage them. [Mapped files](mapped-files.md)
  has their checks and tests.
- A majority's clocks jump by at most 3 s; a minority's by up to a year. A large forward jump of the
  majority stalls live frontiers until real time catches up.
- The load is small (6 keys, about 150 records a second) and has one flow shape over one input. Kafka,
  backfills, membership changes and restores have only their own tests.

## A further campaign, on 574662e

Five clusters for 430 s on 20 cores. Four finished: 1,364 faults, no violation. In the fifth, a flipped bit
hit the class name in a snapshot's metadata. JRaft throws for that, where it returns false for other damage,
so the coordinator exited at each start instead of setting its state aside, and the next restart of a peer
cost the quorum. That exception now counts as corruption. With the change, a coordinator started on a copy
of the damaged directory. A shorter campaign on that commit (c1d9756) had 712 faults and no violation.
That change covered one exception. [The vote gate](vote-gate.md#damaged-snapshots) has the general fix.

## Damaging every kind of file

Random bit flips had found two defects by luck, so each kind of file was then considered in turn.
`RaftDamageTest` and `DamagedFilesIT` flip, truncate and delete them.

| file | finding |
|---|---|
| Raft log, format version, working state | none |
| snapshot metadata and manifest | [not covered by a checksum](vote-gate.md#damaged-snapshots) |
| pack files | none |
| a worker's cached segments, a gateway's mapped copies | [verified only at download](mapped-files.md) |
| an import's upload and sorted runs | read back without a checksum. They now have the same check |
| `cluster.json` | One bit turns 8 gate shards into 9. Most flows then map to a shard that lacks their results, and would be published again. Found by reading. Coordinators now store the count, and the handshake signs it |

The harness itself counted a slow disk or a partition whether or not the node had written or sent anything.
It now counts such a fault only if it met a write or a message, and prints 0 for a kind or step that never
occurred.

## A failed campaign, on 41e3510

Seeds 7100 and 7101 reported 7 recoveries of 66 to 67 s, all in one incident: every coordinator was killed
about a second before the gate would have failed those runs. No data was wrong or lost. The checker's rule was
replaced in three steps, 547e178, 864eeb4 and 75eba62, because independent reviews found the first two weaker
than the old rule in some cases. Three more campaigns with seeds 7102 to 7107 had 1,612 faults and no violation.

## An independent campaign, on 0f3ebec

A model that wrote none of the code ran `FaultCampaign --clusters 5 --seconds 400 --seed 48311` once, on 22
vCPUs; the machine's load average reached 176. It had 1,145 faults and no violation. One live run failed
after 55.0 s, as promise 4 allows: three revocations were followed by kills of all coordinators, workers and
stores. Its retry continued without a gap. A separate script over the raw histories found one hash for each
of 144,242 windows, each of 11,392 acknowledged batches recorded once, 337 subscriptions without a gap or a
duplicate, and all 203 stale batches rejected. The errors in the logs follow injected damage or full disks,
except 7 collisions of `log-copy:0` with an elected leader's term, which cost another election.

**The deadline rule of 547e178.** With seed 7100 the test was wrong, not the product. The seven deadlines fell
about 6 s into 13 s without a quorum, and the runs failed within 0.1 s of the elections, as the guarantees
already said. The old rule ignored outages under 30 s. The new rule is not as strict in every case, though.
It is stricter for an outage that ends before the deadline, which no longer counts. It is weaker in that any
probe of 2 s or more is an outage, and the probe passes through a gateway: dead gateways postpone the deadline
although the gate has a quorum. This campaign recorded 105 outages, 115 to 148 s in each cluster, and 22 of
them mostly coincided with a kill or pause of all gateways. The probe should ask the coordinators. The result
does not depend on the rule: none of the 1,364 recoveries exceeded 55.1 s, so the old rule passes too.

**What the history checks miss.**

- Under both rules, a replay of published windows takes the original commit time as its recovery, which then
  counts as 0 s. That applied to 49 recoveries. Measured from later evidence, they took at most 35.1 s.
- No check tests stale tokens of imports and compactions, or a store's receipt for a stale token. Workers'
  commits are checked on sampled windows, against the cluster's own attempt records.
- `MODES_AGREE` relies on the cluster's own comparison of hashes.
- Catching up before voting, refusing to publish without a quorum, and the number of copies show only through
  their consequences.

## A second independent check, on 864eeb4

**The deadline rule of 547e178 and 864eeb4, against 9491b04**, from reading the code. Dead gateways no longer
postpone the deadline, a replay no longer counts the original commit as its recovery, and an outage that ends
over 1 s before the deadline no longer counts. Two cases remain weaker, because 9491b04 ignored outages under
30 s. An `Outage` names no shard, so 2 s without one shard, or summed over the shards, excuses a run on a
healthy one. And the probe measures that no leader answered, so a slow election or a stalled leader counts
although a majority is up. One probe for each shard, intersected with the injector's intervals without a
majority, would close both.

**The campaign.** A model that wrote none of the code ran `FaultCampaign --clusters 5 --seconds 400 --seed 60727`
once, on 22 vCPUs: 1,239 faults, no violation and no failed run. None of the 1,379 recoveries exceeded 40.7 s,
so no outage excused one. A separate script over the raw histories found one hash for each of 161,676 windows,
each of 13,664 acknowledged batches recorded once, 349 subscriptions without a gap or a duplicate, and all 202
stale batches rejected. Of the 34 outages, 31 overlap a kill or pause of all coordinators. The other three, of
2.1 to 2.8 s, overlap only faults of one coordinator at a time. Two ended with an election. The third was a
one-way partition with no gate election, so the probe does record outages while a majority is up.

**75eba62**, read but not run, starts an outage only when a majority of the coordinators does not answer within
1 s. That closes both cases while a majority stays up. After a majority returns, the outage still lasts until the
last shard answers, so a slow election then excuses runs on every shard. A quorum lost while a majority answers,
such as one coordinator down and another catching up, is no longer excused, which can cause a false violation.

## A third independent check, on d8d75c2

A model that wrote none of the code ran `FaultCampaign --clusters 6 --seconds 280 --seed 410507` once, on 32
vCPUs: 1,206 faults and no violation. One recompute run was marked failed after 55.1 s, as promise 4 allows. Its
task lost five leases while the campaign killed and then paused all workers, killed all stores, and killed all
coordinators twice; the sixth attempt had at most 6.4 s. The retry succeeded 5.9 s after the failure. None of the
1,355 recoveries exceeded 60 s, so no outage excused one, and all 32 outages overlap a kill or pause of all
coordinators. A separate script over the raw histories found one hash for each of 155,100 windows, each of 14,085
acknowledged batches recorded once, 372 subscriptions without a gap or a duplicate, and all 248 stale batches
rejected. Only the campaign's checker recomputes point-in-time values. From reading the code, d8d75c2 is safe: it
only adds attempts, at most one for each store, and changes neither receipt validation nor the minimum copy count.
It adds no regression test, and it narrows the race without closing it: if the substitute also becomes unhealthy
just before the second check, the write still ends with two copies although another store is free.

## The check of release 0.4.0

A model that wrote none of the release's features extended the load and the oracle. It then wrote the three fixes
below, which nobody else has reviewed. The earlier load and all limits are unchanged; the new load runs beside it.

| promise of the manual | load | check |
|---|---|---|
| No cut changes a byte, and a damaged block costs only time | A growing dataset of 400 keys. Similar flows sum inside a restated `cs_top` universe, over old and new snapshots. Others sum 40,000 bars, which splits them | The oracle selects each bar's universe itself. A third are recomputed. The load fails unless `shared_columns` appears; `FeatureLoadTest` shows the mask and the buckets |
| A worker's files are verified when read | Workers now get flipped bits, truncated and deleted files and old disks. `DAMAGED_BLOCKS` flips a bit in every cached block | The same oracle |
| Old revisions reach live streams | 34 of 40 keys have been quiet for 10 minutes, and a feed revises and deletes their last records. `max_age` is 12 or 60 minutes | Each delivered window, and a replay |
| A chain or a state gives the same bytes in every mode, wherever it starts | A stream of each, and batch, replay and recomputed runs over random ranges | The oracle adds up first releases from the raw input |
| A preview gives a batch run's rows | Previews of the universe flows | The same oracle |
| A revert restores a snapshot, and earlier snapshots stay | Import, seal, import, run, revert, import other rows, run the same text | Each generation is a dataset of the history, with its own export |

A build that skips the checksum of cached blocks failed `VALUES_ARE_POINT_IN_TIME` in one of three trials (409 faults
together). One trial is therefore weak evidence about that fault: it needs a damaged value that a sampled window reads.

### Findings

No run of an unmodified build showed a wrong value, a changed result, lost or repeated input, or an accepted stale write.

1. **A delayed repeat of a revert dropped later imports.** Clients repeat any request, and each copy started another
   generation. This was found by reading, while writing the load. A revert now has an idempotency key.
2. **Two streams were republished after 61 and 71 s, and never marked failed.** A recovering stream reported that it had
   caught up whenever it waited for a step, which ended its deadline. One reads a flow and the other has a state; the
   history does not show which input lagged, so the cause is inferred from the code. The report now counts only if the
   next window is not yet due, by the worker's clock.
3. **A recomputation of a state was republished after 79 s.** Each checkpoint renewed its deadline and its count of lost
   leases, although its next attempt begins at the start. They no longer do. This cause too is inferred from the code. In
   other runs a checkpoint still counts, and no response shows it, so the checker would report a long catch-up as late.
4. **Open: on 4 saturated cores, runs miss the clients' 4-minute timeout.** The load average reached 90, and batch threads
   have a low priority. Without faults the split run costs 15 to 18 CPU seconds in new JVMs. In warm ones it costs 6.4 with
   the test clusters' C1 compiler, which does not compile vector operations to instructions, and 1.2 to 3 with C2. A worker is
   killed or paused every few seconds, and a warm-up then begins again. While that run was active, runs of 1 to 7 s took up
   to 250 s, and it is not established what they waited for. Separate permits for split columns gave no clear gain in three
   trials, and were not kept. The test was not changed, and it still fails on such machines.

### Runs

Each campaign trial is one cluster. The rows are in order of time, and include every run.

| build | machine of each cluster | seeds | seconds | faults | result |
|---|---|---|---|---|---|
| first load, without previews | 32 shared vCPUs, load average 50 to 130 | 9001; 9002, 9003 | 60; 300 | 531 | no violation |
| with previews | 4 vCPUs | 9201, 9202 | 240 | 241 | **5 `CLIENTS_FINISH`** (finding 4), **2 late recoveries** (finding 2) |
| the same | 8 vCPUs | 9308 | 150 | 120 | no violation |
| the same, without the block checksum | 4, 8 and 8 vCPUs | 9203; 9309, 9310 | 240; 150 | 409 | seed 9310 found the wrong values |
| b78ae103 | 4 vCPUs | 9201, 9202 | 240 | 242 | **7 `CLIENTS_FINISH`** |
| b78ae103 | 8 vCPUs | 9304, 9305 | 150 | 263 | no violation |
| b78ae103 with separate permits | 4 vCPUs | 9202 | 240 | 165 | **2 late recoveries** of one task (finding 3) |
| the same | 8 vCPUs | 9304, 9305 | 150 | 251 | no violation |
| b35bc098, with fix 2 | 8 vCPUs | 9404 to 9410 | 240 | 1,370 | no violation; the longest recovery took 55.0 s |
| b35bc098 | 4 vCPUs | 9201 | 240 | 112 | **7 `CLIENTS_FINISH`**, no late recovery |
| bdabec88, with fix 3 | 8 vCPUs | 9504 to 9510 | 220 | 1,202 | no violation. 4 runs failed at the deadline and succeeded when retried; the longest recovery took 55.0 s |

Findings 2 and 3 appeared only on 4 vCPUs, so the trials on 8 say little about their fixes; `CaughtUpReportIT` and
`CheckpointTest` do. `FaultTrialIT` passed once with the new load, before it had previews, on 2 busy cores in 162 s.
`SimulationSweep` had no failure in 55,000 seeds on b35bc098, nor in 50,000 others on bdabec88.

`FaultHistory` ran twice against three machines of 4 vCPUs with TLS, each with a coordinator, a store and a worker. Each
run had 4 partitions of 20 s, two of them one-way, a power loss of one machine and 2 of all, which drop unsynced writes.
The first, of 300 s with the first load, had no violation or warning in 13,387 commits. The second, of 290 s on b35bc098,
had none in 12,667 commits; its longest recovery took 28.0 s, and its longest gap in a subscription 23.7 s.

The load has no aliases, on-seal runs, imported datasets in live flows, calendars, plug-ins, Kafka sources or changes of
membership. Its feeds are slow, so a partition host is never short of memory.

### The tests that were replaced

| test | verdict |
|---|---|
| The recovery check | Stricter: it counts from the last renewal, and keeps the old limit as well. Ending a recovery at a stream's failure mark or a completed hedge matches promise 4. It trusts the cluster's own times for both |
| The gap after the last fault | New |
| `RaftDamageTest`, `RaftRecoveryTest`, `CoordinatorDiskIT` | As strict: they wait for the snapshot that they damage |
| The cases removed from `RevocationTest` | `HedgeTest` and `StandbyTest` have their counterparts, or the rule is gone, as the rate limit is. One had none: a worker that reports but never receives its assignment. It is restored, but the task now moves when its lease expires, after 10 s instead of 3.5 |
| `refusesAFlowThatFitsNoWorkerWithTheFigure` | As strict. Its old flow is now split and fits, so it uses one that cannot be split |
| The live aggregator's tests | `LiveAggregatorTest`, `SharedAggregatorTest` and `ViewMemoryTest` replace most, and mapped views are gone. Nothing replaced `FolderLimitTest`'s rule that a limit fails only the stream that exceeds it; `SharedSeriesFailureIT` now does. No test fails a load beside running streams |

## The last check of release 0.4.0, on 4f7533a2

A model that wrote none of the checked features extended the load again. It also wrote the fixes below, and those of the catalog and the
transport in [scale-out](scale-out.md). Another model reviewed its change to the recovery check; nobody reviewed the rest.

| promise of the manual | load | check |
|---|---|---|
| An alias gives each window its version, without a gap at a move | Each step publishes a new version for one minute, and moves the alias while a subscriber waits | The oracle, for downloads and deliveries. The list of moves must be the acknowledged one |
| An on-seal run publishes each seal | One follows that dataset | The oracle, and the order of its deliveries |
| Extending a calendar changes no id or value | A stream's calendar is never more than 150 s ahead. The on-seal run's grows with its data | The oracle, which knows no calendar |
| The tier loses nothing, and collects orphans | Blobs move after 5 s. The bucket has seven kinds of fault, and stores stop at six steps of a move | All checks, and the bucket's bytes against the committed objects |

Reverts and a state's checkpoints were in the load already. Closures of sessions are not.

### Findings

No run showed a wrong value, a changed result, lost or repeated input, or an accepted stale write.

1. **One damaged disk destroyed two replicas.** A follower downloaded the leader's snapshot 0.7 s after a bit had flipped in it, found
   the damage while loading it, and discarded its own state. The leader did the same at its restart, and the group never had a quorum
   again. A download is now verified before it replaces anything. Refusing the file through JRaft's `addFile` stopped the replica too,
   because JRaft takes that for a failure of the local disk. The leader still does not notice its damage until it restarts.
2. **The recovery check reported two tasks as late that were not.** A hedge had republished one after 16 s, and a status showed the other,
   a replay, advancing after 55 s. The check now accepts both kinds of evidence, if they follow the loss of the lease. Its limits are unchanged.
3. **Open: the campaign still fails on 4 vCPUs.** The load saturates such a machine without any fault: the load average was 86, five coordinators took
   1.3 cores, and the batch tasks of one worker about 0.1. The load's one user never pauses for 0.5 s, so all its runs form one burst. That burst is
   long for good, and its tasks get the lowest priority and one core permit. Neither explains the failure alone, as the table shows: the work
   does not fit between the restarts, with kernels that C1 compiles badly. The test was not changed.
4. **Two trials did not start,** because a gateway's port was taken. Those machines' ephemeral ports begin at 16,384, and the launcher assumes 32,768.

### Runs

| build | vCPUs | seeds | faults | result |
|---|---|---|---|---|
| 59c6d106 | 4 of a shared 32 | 9201 | 179 | no violation |
| after the package moves | the same | 9202 | stopped | **no quorum** (finding 1) |
| with the new load; two with a bucket | 4 | 9201 to 9204 | 552 | **23 `CLIENTS_FINISH`**, and one of finding 2 |
| with long runs' retries served first, under a profiler | 4 | 9201 to 9204 | three stopped | **timeouts in two**, and one of finding 2 |
| with retries at normal thread priority (kept) | 4 | 9201 to 9204 | three stopped | **1, 4 and 10 timeouts**; one had not begun its faults |
| and no thread priorities at all (not kept) | 4 | 9201, 9202, 9204 | stopped | **7 and 8 timeouts**; one had only begun its faults |
| priorities again, and retries without core permits (not kept) | 4 | 9201 to 9204 | one stopped | **18, 2, 2 and 8 timeouts** |
| 4f7533a2; the even seeds with a bucket | 8 | 9601 to 9608 | 1,559 | no violation. Seed 9606 was started twice (finding 4) |

Normal priority for retries showed no gain in these trials. It was kept because a retry has a deadline, and trial 8 of the desk had no failure with it.

In the last row, 6 runs failed at their deadline and one with `CORRUPT_DATA`; all succeeded when retried. The 45 responses with `CORRUPT_DATA`
all fell within faults that damaged the bucket's downloads. No fault struck at the exit of `TIER_VERIFY`.

On 4f7533a2, `SimulationSweep` had no failure in 50,000 seeds, and `bin/check-mutations` caught all 33 mutations. `FaultHistory` ran for 290 s against
three machines of 4 vCPUs with TLS, with 4 partitions of 20 s, two of them one-way, a power loss of one machine and 2 of all. It had no violation or
warning in 12,209 commits, and its longest recovery took 24.2 s.

The [final checks of release 0.6.0](history-check.md#the-final-checks) are recorded with its independent test.
