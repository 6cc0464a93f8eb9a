# A feed that omits a column starves beside `repeats=records` producers

Open.

- **Found by:** the developer of [the fix for producers with record ids](bug-partial-feed-starves-beside-other-producers.md), a model.
- **Symptom:** Beside 56 producers of other keys with late rows, `feed send` sent 50 of 30,000 rows and failed with "Read timed out" after 35 s. The load average was about 100. A feed of 1,000 rows succeeded beside 16, 32 and 48 producers.
- **Cause:** By reading, batches of `repeats=records` have no hashes in the catalog. Each one that overlaps the partial batch's event times makes the gateway compare and commit again.
- **Fix:** None was tried. With the column present and empty, the same rows took 4 s.
- **Test:** `known-bugs/partial-feed-starves-beside-unhashed-batches/repro.py`. It depends on timing.
