# A late vintage replaces a value that a row with an export's columns stated

Open.

- **Found by:** a developer, a model, while fixing a related bug.
- **Symptom:** As in the [fixed case](bug-late-vintage-overwrites-value-of-skipped-row.md), if the complete row's file has all five default columns, or the row is behind the sealed frontier and the vintage is a backfill.
- **Why it is open:** Storing every such row was tried, and `ImportOrderTest` then failed, because importing an export must add nothing. An export does not say which of its values were copied.
- **Test:** `known-bugs/late-vintage-overwrites-value-of-export-like-row/repro.py`.
