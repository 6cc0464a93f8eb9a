# A training set silently omits the labels that an input flow's filter removed

Open. No fix has been tried yet, and release 0.6.0 does the same.

- **Found by:** a tester, a model.
- **Symptom:** `features@1` has `filter ret > -0.01`, and a reader passes `ret` on as the label. The result is: 31% of the labels vanish, and the rest have a mean of +0.28% a day on a random walk, without a warning.
- **Cause:** By reading, `results.has_filter` searches only the run's own text and includes, and `training._join_labels` does not warn of omitted rows otherwise.
- **Test:** `known-bugs/training-set-misses-upstream-filter`.
