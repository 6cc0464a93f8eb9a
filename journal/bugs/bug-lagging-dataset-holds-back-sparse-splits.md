# A lagging dataset costs a run its newest window

Open. The published values are right, and the run has a note.

- **Found by:** a tester, a model, in the unreleased change to [one specification for each file](../one-specification-for-each-file.md).
- **Symptom:** The daily run ended a day early.
- **Cause:** A sparse dataset gets the [least frontier](bug-unrelated-dataset-seals-sparse-splits-ahead.md) of its seal, and only two lost windows refuse a run.
- **Why it is open:** A greater frontier can refuse a timely split and publish a wrong return, and a seal cannot know which datasets a flow will read together. So the run only has a note that names the remedy.
- **Test:** `known-bugs/lagging-dataset-holds-back-sparse-splits/repro.py`, and for the note, `RunDefaultsIT.notesTheWindowThatALaggingDatasetCostsASparseInput`.
- **Cost:** The window is still missing until the inputs are sealed alone.
