# The desk's load collapses the catalog's leader on 1,000 nodes

Open.

**Found by:** the desk's benchmark, in [trials 2 and 5](../scale-out.md).

**How it showed:** Manifest reads timed out, and the coordinators lost their quorum. They shared saturated hosts with 30 workers each.

**Attempt:** `DeskBenchmark --faults NONE` ran twice at 88254f20, with all nodes confined by `taskset` to cores that other work also used.

| nodes | cores | instruments, streams | outcome |
|---|---|---|---|
| 57 | 8 | 3,000, 200 | A status request timed out after 3 minutes, which ended the benchmark. The catalog kept its leader for 8 minutes, and had none for 2 minutes once the machine was nearly out of memory. It then elected one by itself |
| 25 | 2 | 600, 100 | No group lost its quorum, but reads of the catalog timed out. The status showed no published window in 5 minutes |

Each node had a tenth to a fifth of a core. Most log lines were timeouts of requests between workers for shared blocks and live steps, which are then repeated. Admission counts slots and memory but not CPU time, so the excess work starts instead of waiting.

**Why it is open:** It needs admission by a host's CPU time, which was not built.

**Test:** None in CI, because the load saturates the machine.
