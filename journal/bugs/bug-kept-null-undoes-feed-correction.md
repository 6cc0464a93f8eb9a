# A kept null erased a value of a feed

- **Found by:** a tester, a model.
- **Symptom:** An imported revision that is known in the future omitted a column that was null. A feed then supplied the value, which was null again from that known time on.
- **Cause:** The [check of kept values](bug-kept-column-undoes-feed-correction.md) compared only values that had been copied.
- **Fix:** It compares every column that the revision omits.
- **Test:** `RepeatedRowsIT.refusesAFedValueThatAKeptNullWouldErase`.
- **Cost:** The feed's row is also refused if the import had `--missing-columns null`, because a stored row does not record that flag. Future segments that lack a column of a batch are read for each batch in their range of event times.
