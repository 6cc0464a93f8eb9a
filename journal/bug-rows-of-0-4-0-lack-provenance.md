# Some rows that 0.4.0 stored cannot be told from ordinary rows

Open.

- **Found by:** a model, while fixing [deferred rows](bug-upgrade-misorders-correction-of-deferred-row.md) and [assigned ids](bug-assigned-record-id-replaces-imported-record.md).
- **Symptom:** A backfill can be stored as the older version or stay hidden, and a new record can count as a repeat or a revision.
- **Fixed in part:** An assigned id comes from [a reserved range](bug-import-assigns-users-next-record-id.md), so the greatest id that users sent to 0.4.0 is no longer needed. Under `--missing-columns keep`, a row is refused if a later revision of 0.4.0 may have copied the value that it corrects (`RepeatRulesTest.refusesToKeepAValueThatAnEarlierReleaseMayHaveCopied`).
- **Cause:** In each remaining case, two histories left equal rows and need different outcomes. A refusal would also stop the ordinary one.
  - A value that `--missing-columns keep` copied equals one that a complete vintage repeated. Without that flag, a refusal would stop nearly every backfill between two vintages.
  - 0.4.0 forgot the range in which it had deferred rows when a stream followed a seal past it, or when the dataset became live for good. Such a row equals a feed's row, or one whose file had nanoseconds.
  - It dropped a deferred row's original known time. Under `--overlap skip`, a separate record with equal values equals its repeat.
  - The ids 0, 1, 2 that it assigned equal a user's. A new record with such an id equals the correction of an exported row.
- **Workaround:** Import the files into a new dataset.
- **Test:** `known-bugs/rows-of-0-4-0-lack-provenance/repro.py` shows the first case.
