# A kept value undid a feed's correction

- **Found by:** a tester, a model.
- **Symptom:** At the future known time of an imported partial revision, a corrected volume returned to its old value.
- **Cause:** A complete row of a feed was never compared with versions that are known later.
- **Fix:** `KeptValueCheck` refuses the feed's row, and names the time after which it can be sent. An import that commits between this check and the batch's commit was [not seen](bug-concurrent-kept-value-undoes-feed-correction.md).
- **Test:** `RepeatedRowsIT.refusesAFedCorrectionThatAKeptValueWouldUndo`.
- **Cost:** While a dataset has versions that are known in the future, a batch with late rows lists their segments, and reads those that omit columns.
