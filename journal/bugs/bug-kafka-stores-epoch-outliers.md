# A Kafka source stores event times in 1970 that every other feed refuses

- **Found by:** the clients tester, a model
- **Trigger:** bad records. With `--time-unit ms`, one record has the placeholder time 0 and one has its time in seconds, among valid records of the same poll.
- **Symptom:** both are stored, at 1970-01-01 and 1970-01-20, with no error and SKIPPED 0. Feed rows cannot be reverted.
- **Cause:** An outlier was recognized only beside later times in one chunk, and bisection left it alone in its batch.
- **Fix:** `KafkaRowChecks` compares with the dataset's oldest event time, or in an empty dataset with the poll's first records. Before a source's first batch, times that are all in 1970 stop it, because the unit is then likely wrong.
- **Test:** `KafkaIT.skipsEpochOutlier` and `skipsEpochOutlierBeforeFirstRow`.
- **Cost:** A dataset whose times all follow 1990 takes no Kafka record of 1970. An outlier that arrives alone at an empty dataset is stored, as by every feed.
