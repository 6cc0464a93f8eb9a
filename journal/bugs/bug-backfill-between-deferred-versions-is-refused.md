# A backfill between two deferred versions was refused

- **Found by:** a tester of revisions, a model.
- **Symptom:** The refusal asked for `--backfill`, which had been passed.
- **Cause:** A regression: the neighbors were 1 ns apart, so the row tied with its successor.
- **Fix:** It takes the known time of its predecessor, which it hides.
- **Test:** `RepeatRulesTest.backfillsAVersionBetweenTwoThatOneImportDeferred`.
- **Cost:** None.
