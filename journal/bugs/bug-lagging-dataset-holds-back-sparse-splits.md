# A lagging dataset silently cost a run its newest window

- **Found by:** a tester, a model, in the unreleased change to [one specification for each file](../one-specification-for-each-file.md).
- **Symptom:** The daily run ended a day early.
- **Cause:** A sparse dataset gets the [least frontier](bug-unrelated-dataset-seals-sparse-splits-ahead.md) of its seal, and only two lost windows refuse a run.
- **Fix:** The run has a note that names the remedy. The frontier stays, because a greater one can refuse a timely split and publish a wrong return.
- **Test:** `RunDefaultsIT.notesTheWindowThatALaggingDatasetCostsASparseInput`.
- **Cost:** The window is still missing until the inputs are sealed alone.
