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
source with the next level and another limit for roll-ups. It ran once, at a load average of about 200 from other work.

| Restart of | Greatest lag at a subscriber |
|---|---|
| Nothing | 0.34 s |
| A coordinator | 0.39, 0.33, 1.44 s |
| A store | 0.60, 0.90, 0.32 s |
| A worker | 0.12, 1.07 s |
| A gateway | 0.17 s; **2.26 s**, which includes the raise |

No run failed, and a stream's 909 windows equalled their recomputation. A worker of the first build then exited at its start, as it should.

## What is left

- No two real releases exist that work together. Nothing but the benchmark checks the [rules for the next one](../docs/formats/versions.md#neighbouring-releases).
- Only coordinators know the level. The release that first needs it elsewhere must add it to the heartbeat's reply.
- It has not run under the desk's load, and a gateway is not drained before its restart.
- A cleanly stopped coordinator still [cannot vote](bugs/bug-restart-beside-down-coordinator-has-no-quorum.md) while another of three is down.
