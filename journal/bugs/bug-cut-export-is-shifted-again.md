# An exported row without its `record_id` is shifted again

Open. Its script is `known-bugs/cut-export-is-shifted-again`.

- **Found by:** a developer, a model, while fixing [a related bug](bug-exported-correction-with-known-at-is-shifted-again.md).
- **Symptom:** A row that is cut from an export to exactly its source's columns gets the stored `--event-time-shift` a second time.
- **Why it is open:** The source's own row for the next bar can have the same bytes. Comparing with the stored rows was considered, and not built. With bars of 1 minute and a shift of 1 minute, the first row of every next delivery has a stored event time. An unchanged price repeats the stored values too, and an edited row does not. So that check would refuse ordinary deliveries, and still miss the corrections for which people cut rows from an export.
