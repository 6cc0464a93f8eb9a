# Internal transport and message encoding

**Problem.** The first plan was Netty and protobuf. A thousand workers must idle cheaply, a
run moves 225 MB to the stores in a fraction of a second, and a paused peer must never block a sender.

| option | evidence | outcome |
|---|---|---|
| grpc-java |  42 MiB and 3.1 to 3.5% of a core for an idle worker | rejected |
| Netty |  27 MiB, 1.0 to 1.5%, p50 349 us | not built |
| JDK sockets on virtual threads |  18 MiB, 0.5 to 1.0%, p50 112 us | chosen |

The figures come from prototypes that predate this repository, and were not measured again.

**Records instead of protobuf.** The state machines want sealed records for exhaustive switches.
With protobuf each message would exist twice, with a mapping between. Jackson encodes the one record
as CBOR for the wire, the log and the state, and as JSON for HTTP. The price is field names in every
message. Blobs bypass it: a `Payload` travels beside the body, and a store streams it from the file.

**Detecting a pause.** A stopped process keeps its sockets open, so only silence reveals it. One
timeout per call cannot serve both a long poll and a quick failover. Each call therefore has two: its
own, and one for the peer's silence, tested by a ping on a connection that carries no large blobs.
Blob calls hedge instead of failing: after a ping is 250 ms late, the next store is tried as well.

## The cost of a small message

At 300 to 600 real runs a second, Jackson took 19% of the coordinators' CPU time (9% frames, 10% log
and state). A store spent 35% in the virtual-thread scheduler and its futexes: each message woke the
writer thread, the JDK's master poller, a sub-poller and the reader, and each call woke the timer thread.

| change (691e8b6) | profile of the coordinators, before and after |
|---|---|
| positional encoding, derived from the records by reflection | 19% to 12%, frames and state together |
| a sender writes a lone small frame itself; busy connections get a platform thread | virtual-thread carriers and poller 32% to 5%, but the reader threads now take 28%, with the same handlers and the read confirmations |
| one timer task for each peer instead of each call | 5% of the commit benchmark's client before |

The two profiles ran at different rates, so they show where time moved rather than a gain for each
change. With these, [the Raft changes](raft-adapter.md) and new JVM options, 99.96% of the commits of
[1,000 nodes](scale-out.md) took under 25 ms at 1,000 a second.

**Writing without blocking.** A blocking socket has no "try to write", and a paused peer must not block
the thread that applies a log. So each frame acknowledges what its sender has read, and a frame is
written directly only while the unacknowledged bytes fit half the send buffer. A frame within 30 µs of
the previous write is queued instead, so that a burst still shares system calls.

**Not built:** a selector loop with `SSLEngine`. It would save the `poll` call and one `read` of each
message, about 4% now, but streamed payloads and the handshake would have to become state machines.

**The price of positions** is that moving a component corrupts stored data silently. `StoredLayoutTest`
pins each stored record. Enum constants and sealed subtypes kept their names, so they can be reordered.

## Generated record codecs

Reflection read each field and called each constructor through a method handle that was not a constant,
and all records shared the call sites. 9b90f6a generates a hidden class for each record with the JDK's
class-file API. One thread, one commit command of 322 bytes, which are the same in both:

| | encoding, µs | decoding, µs | with C1 only | first use, with class loading |
|---|---|---|---|---|
| reflection (f098131) | 1.4, 2.6 | 1.2, 1.3 | 4.9 and 5.7 | 144, 212, 182 ms |
| generated | 0.9, 0.9 | 0.7, 0.5 | 2.5 and 2.0 | 189, 170, 167 ms |

Four idle workers of each kind took 78 and 79 MB, and 3.1 and 3.2 CPU seconds to start.
