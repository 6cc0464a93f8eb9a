# Rolling upgrades

**Problem.** Nodes of different releases refused each other, and a new leader logged rules that its peers could not apply. Stopping and starting 9 nodes delayed a stream by 22 s.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| The protocol | Negotiating versions in the handshake, which needs two encodings of each changed message | One version. A record's new components are absent until the level is raised, which the compact encoding already allows |
| Where the level is stored | A table with a command of its own | In the policy of the last applied command, which snapshots and backups already have. Any command can raise it |
| When it is raised | As soon as all nodes report the new release | By a command. A node that is down reports nothing, and the operator may want to try the release first |

A command that was stamped before a raise can be logged after it. It is applied under the raised policy, so the level never falls.

## Figures

`RollingUpgradeBenchmark` upgraded 3 coordinators, 3 stores, 2 workers and 2 gateways beside a small feed, 10 streams and about 2 runs a second. The second build was the same
source with the next level and another limit for roll-ups. It ran four times, at load averages of 80 to 200 from other work.

The first two trials restarted each node as soon as it was safe. The last coordinator then led every group, and the streams moved to a worker that had just started.
`cluster restart` now pauses for 20 s after each coordinator and worker.

| Greatest lag at a subscriber, in s | Without the pause | With it |
|---|---|---|
| Before the upgrade | 0.34, 0.23 | 0.30, 0.11 |
| Coordinators | 1.44, **4.78** | 0.51, 0.66 |
| Stores | 0.90, 0.63 | 0.36, 0.50 |
| Workers | 1.07, **2.34** | 0.23, 0.60 |
| Gateways, and the raise | **2.26**, 1.15 | **2.98**, 1.36 |

No run failed, and a stream's windows equalled their recomputation. A worker of the first build then exited at its start, as it should.
The last row is always from the second gateway, whose clients move to one that has just started.

## Draining a gateway

On idle cores, that small load lagged by only 0.3 to 0.4 s at a gateway's stop, even if the other had just started. The delay comes from a cold JVM that gets all the load at once, so it was measured again with the desk's whole feed and 500 streams. A draining gateway now tells clients to move, and ends each subscription at a random time within 8 s. It refuses no request, because a client may know no other gateway.

Both gateways were restarted four times in one trial on 16 vCPUs of a busy machine, alternately with and without a drain. With it, the pause after each restart was 5 s.

| | Greatest lag, in s |
|---|---|
| Stopped at once, for each pair of restarts | 8.9, 9.6 |
| Drained, for each gateway that had the subscribers | 1.73, 0.68, 0.82 |

An earlier trial ran while the machine was out of memory, and lagged by up to 49 s before any restart. Once it had caught up, a pair without a drain gave 15.6 s, and a drain 2.0 s. The drain and the pause were not measured apart.

## The whole procedure under the desk's streams

`benchmarks/rolling_upgrade.sh` builds the second release, and upgrades a cluster with the whole feed, 500 streams and 0.6 interactive runs a second. In two trials, no run or stream failed. The greatest lags were 0.97 and 1.39 s, both in the 10 s in which the second worker was drained and restarted. The gateways' restarts stayed under 0.41 s, and the raise, which only the second trial's load outlasted, under 0.36 s.

## The first real neighbours

Release 0.7.0 is the first that must run beside its predecessor. Its early changes were written as if 0.6.0 were unreleased, and [broke that](bugs/bug-coordinator-halts-on-log-of-0-6-0.md) in several ways.

| Question | Rejected | Chosen |
|---|---|---|
| How other nodes learn the level | A new query, which a leader of 0.6.0 cannot decode | A component of the heartbeat's reply, which is absent until the raise. `cluster upgrade` waits for one more heartbeat |
| Appended primitive components | Boxing each one, which every change would have to remember | The encoder omits 0 and false |
| A cluster that was stopped and started as a whole | Waiting for `cluster upgrade`, with the fixes of values off until then | `cluster up` raises the level if it has started every node itself. A cluster of several hosts still needs the command |

**Wrong guess:** that the encoding already left such components out. The format's page said that an absent one reads as 0, and only [a trial with the real release](bugs/bug-rolling-upgrade-halts-old-nodes.md) showed that it was never absent.

## What is left

- CI has no build of the previous release, so only trials by hand check the [rules for neighbours](../docs/formats/versions.md#neighbouring-releases).
- No upgrade has run beside the desk's sweeps, risk, minute or large runs.
- A gateway that is killed, or stopped without a drain, still delays subscribers by seconds if the next one is cold.
- A cleanly stopped coordinator still [cannot vote](bugs/bug-restart-beside-down-coordinator-has-no-quorum.md) while another of three is down.
