# The Java producer does not count the stored half of a refused batch

- **Found by:** a model tester, by reading
- **Trigger:** Long strings make a batch exceed 32 MiB, and its second half is refused.
- **Symptom:** `getAcknowledgedRowCount()` and `feed send` report fewer rows than are stored, so a repeat stores them twice.
- **Cause:** Only the whole batch was acknowledged.
- **Fix:** Each half is acknowledged when it is durable.
- **Test:** `FeedIT.countsDurableHalfOfBatchWhoseOtherHalfIsRefused`.
- **Cost:** None.
