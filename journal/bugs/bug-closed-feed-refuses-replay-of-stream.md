# After `dataset close`, the replay of a stream was refused for its delay

- **Found by:** a tester (a model), as a regression of [that refusal](bug-short-delay-drops-late-keys-without-note.md).
- **Symptom:** The replay of windows that a stream had published was refused, because 70% of the records were late.
- **Cause:** The refusal spared a feed only while it was live.
- **Fix:** [A range with a published window is not refused](bug-later-records-refuse-published-definition.md).
- **Test:** `test_continues_a_definition_whose_records_have_become_late`.
- **Cost:** None.
