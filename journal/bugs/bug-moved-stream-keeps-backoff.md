# A stream that had moved twice waited 8 s at its next failure

- **Found by:** a developer (a model), in a trial of `DeskBenchmark --classes live`.
- **Symptom:** A stream without a standby published normally for 10 s after two moves. When its worker was then paused, it moved only after 8.1 s instead of 2.
- **Cause:** `LeaseRevoker` doubles its timeout with the attempt's index, and gives up quick moves at the index 3. That index is fixed at the grant, and a stream keeps its attempt until the next failure, however much later.
- **Fix:** A worker's reports list a live stream until it has caught up. From then on it no longer counts as a retry.
- **Test:** `StandbyTest.retryWaitsLongerForASilentWorkerOnlyUntilItHasCaughtUp`.
- **Cost:** One entry in each report for each stream that is catching up. A worker of 0.6.0 lists none, so its streams have no backoff.
