# Streams with a rare `where` in `latest` ended every worker

Open. With the fix below, one of two workers still ran out of heap in 2 of 7 runs of `known-bugs/rare-where-in-live-latest-kills-workers/repro.py` at 5cf91826, also on an idle machine. The remaining cause is not known.

**Found by:** the live tester, a model.

**How it showed:** Ten streams over one key of 1.5 million trades ended both workers with `OutOfMemoryError`.

**Cause:** Each scan kept the buffers of its longest search, without a reservation.

**Fix:** That of [the busy key](bug-replay-of-busy-key-kills-workers.md).

**Test:** `WorkerMemoryIT.replaysSeveralScansOfABusyKey`.

**Cost:** Each search allocates its buffers again.
