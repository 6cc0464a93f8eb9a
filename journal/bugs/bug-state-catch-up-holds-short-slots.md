# Recomputations of states took the slots of short runs

**Found by:** the consensus tester, a model.

**How it showed:** Three runs over one hour, each four years after `start`, blocked another user's small run.

**Cause:** The estimate omitted the windows before the run's first.

**Fix:** `PlannedFlow` adds those since the nearest usable checkpoint to the setup cost.

**Test:** `StateIT.estimatesTheWindowsBetweenTheUsableCheckpointAndTheRun`.

**Cost:** Submitting a run that starts after its flow's `start` takes one more query.
