# Workers that reached a thread limit stayed up without working

**Found by:** a tester (a model) of stress at the limits.

**Symptom:** After a burst of streams in a `pids` cgroup, both workers were listed as up, and never got work again.

**Cause:** A failed thread start is an `OutOfMemoryError` that `-XX:+ExitOnOutOfMemoryError` ignores. It ended the thread that polls for work, while heartbeats went on.

**Fix:** `FatalErrors` halts a node with code 70 at any uncaught `Throwable`, and at a failed thread start that code has caught and passed to `FencelineException.from`. A run's supervision and a connection's writer now catch their own exceptions, because one run or payload must not halt a node.

**Test:** `FatalErrorsTest`.

**Cost:** A node at its thread limit exits, and needs a supervisor to restart it.
