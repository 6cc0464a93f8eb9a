# After a trial run with empty windows, runs exceed `max_stored_bytes`

Open.

- **Found by:** a tester, a model.
- **Symptom:** After a trial over 4 days without rows, a sweep stored 18 times the quota.
- **Cause:** The size of published windows replaces the estimate, even if all are empty.
- **Attempt:** None. Ignoring empty windows would refuse flows that rarely have a row. The quota would have to be checked at publication.
- **Test:** `known-bugs/empty-trial-run-defeats-stored-byte-quota/repro.py`.
