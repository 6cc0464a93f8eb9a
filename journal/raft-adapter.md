# Nine Raft groups in one process

## Storage and transport

These were chosen from reading JRaft's source, and not measured against its defaults.

- JRaft opens one RocksDB log per group. We use one for all, so concurrent appends share an fsync.
- The state database has no write-ahead log. Every start rebuilds it from a checkpoint and the Raft
  log, so recovery and normal operation are one path.
- JRaft's messages use our transport. Bolt and Hessian are not on the class path, there is one
  authenticated port, and the vote gate sees every message.
- JRaft's timer wheels wake every millisecond, several per group. We supply timers that sleep.

## Clocks

The first design continued elapsed time from the last applied entry. That is wrong: a new leader
applies its predecessor's last entries only after the election, which would add the election to every
lease. Taking the maximum over all entries accumulates drift instead. Now each append carries the
leader's elapsed clock, and each probe's reply the peer's. Time in which no member ran is not counted.

Wall time is the local clock while that is within 250 ms of the coordinators' median. Peers' clocks
are kept as offsets from the local monotonic clock, so a local jump is ignored at once. A jump on a
majority is followed: it looks the same as a suspended laptop.

## Failure detection and idle cost

Short election timeouts are unstable on loaded cores, and long ones are slow. A follower whose leader's
connection closes, or is silent for 750 ms, probes its peers; if a quorum has no leader, the best log
starts an election at once. JRaft's timers are the fallback.

Idle coordinators then showed up as 12% of the main job's CPU time. `bin/benchmark
CoordinatorBenchmark`, on 8 pinned cores of a virtual machine whose other cores were saturated:

| Design | Idle, % of a core each | SIGKILL to next write | Restart until caught up |
|---|---|---|---|
| A heartbeat per group every 150 ms (`f4db304`), two runs | 11.7, 9.3 | 161 to 318 ms | 1.8 to 2.2 s |
| One per peer every 200 ms, and JRaft's every second (`bc2c496`), one run | 6.6 | 218 to 305 ms | 3.0 to 3.1 s |

The second is kept; its failover figures are from the first three trials. One run is weak evidence:
repeats on the shared cores timed out. It costs a second at restart, probably because JRaft retries a
lost follower once per heartbeat. The guess that heartbeats were most of the idle cost was not borne
out. In a per-thread sample of the first design, the JIT compiler took 2.8% and virtual-thread
carriers 6.6%, at 375 wake-ups a second. The periodic checks of the supervisor (25 ms), gate, scheduler
and catalog are the next candidates.

After SIGSTOP, the first design's next write took 1.02 to 1.05 s, which matches the client's 1 s
silence timeout.

## Distance to the roofline

One write took 2.9 to 4.3 ms at the median, and a linearizable read 1.5 to 2.2 ms. From the
prototypes' figures, two loopback round trips and one fsync would be about 0.7 ms. A write crosses about
14 threads, which is the suspected cost; it was not profiled.

## Reads without JRaft's read index

A real run makes about five linearizable reads. JRaft confirmed each group's reads with its own
heartbeats, through a ring buffer, two thread pools and a timer. Only leaders answer clients here, each
after applying, so a read needs no commit index: only proof that a quorum was still in the leader's term
after the read started. `LeadershipCheck` asks each peer for its terms in all groups at once (ce73c3a).
Leader leases would save the round trip too, but they trust clocks, and our early elections do not wait
for a lease to end.

Our own regression: with a coordinator down, every read tried to connect to it, which took about a tenth
of the others' CPU time in the desk benchmark. A failed query now delays the next by 100 ms (1a1f29e).

An idle coordinator still takes 6.9% of a core in its first minute, on saturated cores: the compiler
1.6, virtual-thread carriers 1.7, messages 1.2, the supervisor 0.8, and no other thread more than 0.3.
The guess that the cheaper transport would lower it was wrong. It needs timers that stop while nothing
is leased, which we did not build.

A wake-up costs about 200 µs on this virtual machine, and an idle coordinator has 270 to 300 a second.
Moving the gate's and the catalog's 100 ms checks from virtual to platform threads gave 6.2 and 6.1%,
against 7.3 and 6.6% between them. A slower supervisor would save up to 0.6 more, but delay elections.

## A log with a hole

`RaftDamageTest` halted its JVM once. RocksDB had opened a truncated manifest as an earlier one, without
one table but with the later write-ahead file, so entries after the snapshot were missing. It showed
only when the snapshot was older than that table's end. Each start now counts a group's entries.
