# Idle on-seal runs stalled a gateway

- **Found by:** the access tester, a model.
- **Symptom:** Beside wide datasets, 900 waiting runs made `runs list` time out.
- **Cause:** Each run fetched two schemas of every dataset once a second.
- **Fix:** A run lists the seals of its own inputs without schemas, which the gateway caches.
- **Test:** `DatasetListTest.listsTheNamedSealsWithoutSchemas`.
- **Cost:** Up to 64 MiB of cache on each gateway.
