# A replaced header that repeated a name was not compared

- **Found by:** a tester, a model, in the unreleased change to [one specification for each file](../one-specification-for-each-file.md).
- **Symptom:** Bid and ask were swapped under `Bid,Size,Ask,Size`.
- **Cause:** A row with a repeated cell or a date counted as units or a title, even if it was the only one.
- **Fix:** The skipped row with the most different names is compared, without its dates.
- **Test:** `SourceSpecIT.comparesOnlyTheNamesOfAReplacedHeader`.
- **Cost:** None.
