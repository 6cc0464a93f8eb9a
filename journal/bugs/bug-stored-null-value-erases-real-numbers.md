# A stored `--null-value=-1` erased a real `-1.00`

- **Found by:** a tester, a model.
- **Symptom:** A specification of 0.6.0 had `-1` for missing volumes. After the upgrade, price changes of `-1.00` became null, and an overlapping delivery revised the stored rows to null. No release had this bug.
- **Cause:** The fix of [a respelled marker](bug-null-value-misses-other-spelling.md) matched markers by value in text. The text cannot tell whether `-1.00` is a price or a marker that a data frame has saved.
- **Fix:** Text matches by spelling again. A value column refuses another spelling, as it does the limit of a number type: `--column-null-value` makes it null, and `--type` keeps it. Keys and record ids are not checked. Undoing the first fix alone would have stored `-999.0` silently.
- **Test:** `TextImportTest.refusesAnotherSpellingOfANullValue`, and both remedies in `RemedyTest`.
- **Cost:** A job or Kafka source that 0.6.0 accepted stops at such a number until it has one of the flags.
