# A feed's separate record got a stored record's id, and replaced it

- **Found by:** a tester, a model.
- **Symptom:** After an import with the ids 1 to 3, a row under `--repeats records` with their key and event time got the id 3.
- **Cause:** Assigned ids started at the dataset's row count, which users' ids can reach.
- **Fix:** Each commit names its greatest id, and the catalog assigns above it.
- **Test:** `FeedRepeatIT.assignsRecordIdsAboveThoseOfUsers`.
- **Cost:** The greatest id of 0.4.0's rows is unknown. Late rows there get ids from 2^52, unless the dataset began under `records`. In such a dataset, an assigned id can still equal one that a user sent to 0.4.0.
