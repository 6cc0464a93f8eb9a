# The list of hundreds of very wide datasets was refused

- **Found by:** the developer of [the coordinators' schema caches](bug-many-wide-datasets-exhaust-coordinator-heap.md), a model.
- **Symptom:** `dataset list` got `OVERLOADED` with 200 very wide datasets.
- **Cause:** The gateway held the whole list, and reserved more memory for each page. Beyond the budget, it waited for its own reservation.
- **Fix:** A large list is sent page by page, under one reservation.
- **Test:** `GatewayHeapIT.listsManyWideDatasets`.
- **Cost:** A list of over about 1 MB of schemas needs HTTP/1.1, as downloads do.
