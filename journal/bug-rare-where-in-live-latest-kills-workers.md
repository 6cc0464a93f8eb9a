# Streams with a rare `where` in `latest` ended every worker

**Found by:** the live tester, a model.

**How it showed:** Ten streams over one key of 1.5 million trades ended both workers with `OutOfMemoryError`.

**Cause:** Each scan kept the buffers of its longest search, without a reservation.

**Fix:** That of [the busy key](bug-replay-of-busy-key-kills-workers.md).

**Test:** `WorkerMemoryIT.replaysSeveralScansOfABusyKey`.

**Cost:** Each search allocates its buffers again.
