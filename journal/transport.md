# Internal transport and message encoding

**Problem.** The starting design names Netty and protobuf. A thousand workers must idle cheaply, a
run moves 225 MB to the stores in a fraction of a second, and a paused peer must never block a sender.

| option | evidence | outcome |
|---|---|---|
| grpc-java | the dependency study: 42 MiB and 3.1 to 3.5% of a core for an idle worker | rejected |
| Netty | the same study: 27 MiB, 1.0 to 1.5%, p50 349 us | not built |
| JDK sockets on virtual threads | the same study: 18 MiB, 0.5 to 1.0%, p50 112 us | chosen |

Those are the study's figures; we did not repeat the comparison.

**Records instead of protobuf.** The state machines want sealed records for exhaustive switches.
With protobuf each message would exist twice, with a mapping between. Jackson encodes the one record
as CBOR for the wire, the log and the state, and as JSON for HTTP. The price is field names in every
message. Blobs bypass it: a `Payload` travels beside the body, and a store streams it from the file.

**Detecting a pause.** A stopped process keeps its sockets open, so only silence reveals it. One
timeout per call cannot serve both a long poll and a quick failover. Each call therefore has two: its
own, and one for the peer's silence, tested by a ping on a connection that carries no large blobs.
Blob calls hedge instead of failing: after a ping is 250 ms late, the next store is tried as well.
