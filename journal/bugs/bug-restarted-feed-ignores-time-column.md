# A restarted feed ignored its column of times

- **Found by:** a tester, a model.
- **Symptom:** A day's trades, dated by midnights beside a column `Time`, became revisions of one record.
- **Cause:** Only a decoder that had read all rows of its dataset knew that midnights were its dates. Any other took them for real midnights, as in a feed of hourly bars.
- **Fix:** For a batch that would be refused as dates, `StoredTimesOfDay` looks for another time of day in a sample of the dataset. Without one, the batch is refused. Kafka sources do not make this check.
- **Test:** `RepeatedRowsIT.restartedFeedRefusesMidnightsBesideTimesUnlessItsDatasetHasTimesOfDay`.
- **Cost:** The times of a text or Arrow batch that starts on a quarter of an hour are parsed again. Only midnights beside a column of times read a manifest, and up to four segments.
