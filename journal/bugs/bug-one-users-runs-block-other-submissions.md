# One user's runs made others' submissions fail

**Found by:** the access tester, a model.

**How it showed:** Beside 832 on-seal runs of one user, all 8 runs of another got `QUOTA_EXCEEDED`.

**Cause:** All users shared a shard's limit for definitions, and likewise for runs.

**Fix:** From feature level `RELEASE_0_5`, each limit has a reserve of a quarter more. An owner may enter it only with as much usage as it leaves free. A share below the limit would have refused runs that 0.4.0 accepts.

**Test:** `RunSharingTest.fullShardAdmitsOnlyOwnersWithFewRuns`.

**Cost:** A shard can hold 40 MiB of definitions and 12,500 runs.
