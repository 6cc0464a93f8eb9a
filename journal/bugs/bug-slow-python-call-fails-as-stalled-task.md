# A Python call within its limits failed its run as a stalled task

**Found by:** a tester (a model) of several users on one cluster.

**Symptom:** One call of 40 s, whose limit is 300 s, failed its run with `TASK_DEADLINE_EXCEEDED`. Each call of over 10 s cost an attempt.

**Cause:** A call reported no progress, so the scheduler revoked its task after 10 s. That started the deadline of 55 s.

**Fix:** `PluginWaits` adds up the time during which any thread of a worker waits for a plug-in. For a flow with plug-ins that time is no stall, like a wait for a core. It also counts as progress for those who wait for the worker's columns.

**Test:** `test_a_slow_call_does_not_stall_its_task`.

**Cost:** A hung task of a flow with plug-ins is not revoked while other calls run on its worker. After a real interruption, the deadline still fails a task whose next call takes over 55 s.
