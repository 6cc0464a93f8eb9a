# The results of concurrent runs exceed `max_stored_bytes`

Open.

- **Found by:** the developer of [the fix for imports](bug-concurrent-imports-exceed-stored-byte-quota.md), a model. Reproduced.
- **Symptom:** With a quota of 250,000 bytes, 8 concurrent runs stored 673,456 bytes. One after another, 3 were admitted and stored 252,546.
- **Cause:** A run is admitted by comparing an estimate of its result with the bytes already stored. Unfinished runs reserve nothing, and publication does not check the quota.
- **Workaround:** Leave a margin in the quota.
- **Test:** `known-bugs/concurrent-runs-exceed-stored-byte-quota/repro.py`.
