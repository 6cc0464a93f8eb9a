# Some rows that 0.4.0 stored cannot be told from ordinary rows

Open.

- **Found by:** a model, while fixing [deferred rows](bug-upgrade-misorders-correction-of-deferred-row.md) and [assigned ids](bug-assigned-record-id-replaces-imported-record.md). Not reproduced since those fixes.
- **Symptom:** A backfill can be stored as the older version or stay hidden, and a new record can count as a repeat or a revision.
- **Cause:** 0.4.0 did not store what these decisions need:
  - It forgot the range in which it had deferred rows when a stream followed a seal past it, or when the dataset became live for good.
  - A value that its `--missing-columns keep` copied counts as stated.
  - It dropped a deferred row's original known time. Under `--overlap skip`, a separate record with equal values counts as its repeat.
  - It did not record the greatest record id. In a dataset that began under `records`, an assigned id can equal one that a user sent.
- **Workaround:** Import the files into a new dataset.
- **Test:** None. `bin/create-upgrade-fixture` writes no such rows, so a script would need a build of 0.4.0 or a new upgrade archive.
