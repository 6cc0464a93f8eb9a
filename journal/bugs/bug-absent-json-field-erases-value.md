# A JSON line that omits a field erases its value if another line has the field

- **Found by:** the manual; reproduced by the known tester, a model.
- **Symptom:** A revision without `size` made it null, in a feed, a Kafka source or an import.
- **Cause:** An absent field was read as a null, and only a whole batch's or file's columns were checked. Kafka sources checked nothing.
- **Fix:** The JSON reader reports each line's fields, which travel in `__source_columns__`, also from `feed send` to the gateway. Imports apply `--missing-columns` to each line. `RevisionChecks` compares each row of a feed or Kafka source with its batch and with the stored rows.
- **Test:** `RepeatRulesTest.refusesAJsonRevisionThatOmitsAFieldOfAnotherLine`, `RepeatedRowsIT.refusesAFedJsonRevisionThatOmitsAFieldOfAnotherLine` and `KafkaIT.stopsBeforeARevisionThatOmitsAFieldUntilToldThatItIsNull`.
- **Cost:** Late rows that omit a field read stored segments. A topic that leaves out its nulls needs `--absent-as-null`. The check precedes the commit, so by reading it misses a value that another writer commits between the two.
