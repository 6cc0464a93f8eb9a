# A refused duplicate store replaces the original

Open.

- **Found by:** a tester of the fixes, a model.
- **Symptom:** A second store with the same name was refused, and kept running. After a pause of the sole coordinator it joined, and the original was refused. With one copy, reads failed with `BLOB_NOT_FOUND`. In a trial with 5 stores, a restart of the original had the same effect on membership, and it rejoined once the duplicate had stopped.
- **Cause:** [The refusal](bug-running-duplicate-store-fails-feeds.md) holds only while the original counts as up.
- **Attempt:** None. The refused store could exit.
- **Test:** `known-bugs/refused-duplicate-store-replaces-original/repro.py`.
