# After a trial run with empty windows, runs exceed `max_stored_bytes`

Open.

- **Found by:** a tester, a model.
- **Symptom:** After a trial over 4 days without rows, a sweep stored 18 times the quota.
- **Cause:** The size of published windows replaces the estimate, even if all are empty.
- **Attempt:** Ignoring a sample without rows passed the script, but refused sparse flows that fit, in `StorageLimitsIT` and `AccessControlIT`. It was undone, because refusing ordinary work is worse. The quota would have to be checked at publication.
- **Test:** `known-bugs/empty-trial-run-defeats-stored-byte-quota/repro.py`.
