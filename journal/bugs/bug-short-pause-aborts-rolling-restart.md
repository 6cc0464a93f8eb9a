# A one-second pause of a draining worker aborted `cluster restart`

- **Found by:** a tester, a model.
- **Symptom:** The command failed with `TIMEOUT`, with half of the host's nodes restarted.
- **Cause:** It polled the worker with its own copy of `StopCheck`'s question, which did not catch a timeout.
- **Fix:** Both use `StopCheck.isDrained`, to which a silent node is not drained yet.
- **Test:** `RollingRestartIT.restartsTwoStoresAndAWorkerThatPausesWhileItDrains`.
- **Cost:** A node that dies while it drains delays the restart by the drain's minute.
