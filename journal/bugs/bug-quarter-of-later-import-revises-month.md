# A quarter in a later import revises its last month

Open.

- **Found by:** a developer, a model, while fixing a related bug.
- **Symptom:** With `--period end --repeats revisions`, `2024-Q1` replaces the stored `2024-03`.
- **Why it is open:** The [check of period lengths](bug-quarter-total-revises-its-last-month.md) compares only the rows of one import. A stored row has only a date, so a fix must store the length of each key's periods.
- **Test:** `known-bugs/quarter-of-later-import-revises-month/repro.py`.
