# A short string of a wide dataset was refused

**Found by:** a tester, a model.

**How it showed:** A flow over two of 600 columns failed with "A scan of records needs 661 MiB".

**Cause:** The [fix for models](bug-daily-model-versions-kill-all-workers.md) took all bytes of rows over 4 KiB for strings, and reserved them.

**Fix:** A scan reserves the dictionaries of the columns that it reads.

**Test:** `LongStringsTest.scanReservesOnlyTheStringsThatItReads`.

**Cost:** The planner has no dictionaries, so it still gives such a dataset shorter blocks.
