# The list of hundreds of very wide datasets is refused

Open.

- **Found by:** the developer of [the coordinators' schema caches](bug-many-wide-datasets-exhaust-coordinator-heap.md), a model.
- **Symptom:** `dataset list` got `OVERLOADED` with 200 very wide datasets.
- **Attempt:** None.
- **Test:** None.
