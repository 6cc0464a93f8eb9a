# A lookback found a model's scores null before 1970

- **Found by:** the developer of [the refusal of such windows](bug-model-scores-null-before-1970.md), a model.
- **Symptom:** A run from 1970 on succeeded, although a lookback, a state or an input flow needed scores of 1969.
- **Cause:** A model's versions have the event time 1970-01-01, and only the run's own windows were checked against it.
- **Fix:** `ModelRangeChecker` also follows lookbacks, states and input flows, and refuses the run with the `--from` or `start` that works. It accepts a run whose inputs have no record before 1970, or whose model is not yet known in those windows.
- **Test:** `ModelRangeIT`.
- **Cost:** Such bars still cannot be scored: another event time would change stored models and the ids of their flows.
