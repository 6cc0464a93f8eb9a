# A lookback finds a model's scores null before 1970

Open.

- **Found by:** the developer of [the refusal of such windows](bug-model-scores-null-before-1970.md), a model.
- **Cause:** A model's versions have the event time 1970-01-01.
- **Attempt:** Another event time would change stored models and the ids of their flows, and was not tried.
- **Test:** None.
