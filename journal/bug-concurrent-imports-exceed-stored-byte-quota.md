# Concurrent imports together exceed `max_stored_bytes`

Open.

- **Found by:** the developer of [the run quotas](bug-simultaneous-submissions-exceed-quota.md), a model.
- **Symptom:** With a quota of 250,000 bytes, 6 of 8 concurrent imports succeeded and stored 632,352 bytes. One after another, 2 succeeded.
- **Cause:** The gateway compares an import with the bytes that are committed, and reserves none.
- **Fix:** None was tried. Imports that run one after another stay within the quota.
- **Test:** `known-bugs/concurrent-imports-exceed-stored-byte-quota/repro.py`.
