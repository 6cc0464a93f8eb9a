# A feed refused a series from 1947 to 2023

- **Found by:** a tester, a model.
- **Symptom:** A dataset that started in 2020 refused the whole batch for its row of 1970-01-01.
- **Cause:** The [check of a feed's times in 1970](bug-feed-stores-1970-times-without-note.md) compared them only with the dataset, and not with the batch's other times.
- **Fix:** As in an import, a time before 1991 outside 1970 exempts the batch. A long history is cut into batches, so one whose times in 1970 are all dates and go on past 2 January is accepted too. One date does not exempt other times of day, because every 125th midnight in seconds is a date when it is read as milliseconds.
- **Test:** `EpochOutliersTest`.
- **Cost:** A first batch that has only the first two days of 1970 is still refused, since it looks like placeholders.
