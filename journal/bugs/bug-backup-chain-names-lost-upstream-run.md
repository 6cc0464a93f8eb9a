# A restored flow named an input run that the backup lacked

- **Found by:** a tester, a model.
- **Symptom:** `results explain` of a window from before the backup failed with `NOT_FOUND`.
- **Cause:** A run takes an input flow's definition from one of that flow's runs. A backup copies the gate shards one after another, so it can have the reader without that run.
- **Fix:** `FlowRegistry.resolveUpstreamRun` then takes another run with the input's name and flow id. If there is none, the error says to run the input again.
- **Test:** `RestoredChainIT`.
- **Cost:** Loading an input flow reads the gate once more.
