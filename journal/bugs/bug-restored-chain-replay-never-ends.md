# A chain's replay never ended after a restore

- **Found by:** a tester, a model.
- **Symptom:** The run stayed `running`, and each attempt failed because windows of its input flow were not published.
- **Cause:** A backup copies the gate shards one after another, so it can have a released reader without its inputs. Only held runs were given inputs.
- **Fix:** `RunSupervisor` also gives them to a released replay.
- **Test:** `RestoredChainIT.finishesReplayWhoseUpstreamWindowsTheBackupLacks`.
- **Cost:** Each gateway reads the gate once a second for each input flow of a running replay.
