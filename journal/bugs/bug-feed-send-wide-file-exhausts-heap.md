# `feed send` of a wide file runs out of heap midway

- **Found by:** the clients tester, a model
- **Trigger:** plain use. A valid Parquet file with a million rows and 200 numeric columns.
- **Symptom:** `error: [INTERNAL] java.lang.OutOfMemoryError` after a part of the rows is stored. Those cannot be reverted, and under `--repeats records` a repeat would store them twice.
- **Cause:** The producer limited its unacknowledged rows, whatever their width.
- **Fix:** It also blocks at an estimated 128 MiB.
- **Test:** `RowQueueTest.isFullWhileWideRowsAreUnacknowledged`.
- **Cost:** Wide feeds buffer fewer rows during an outage.
