# Four slow downloads of a large window got every other download refused

- **Found by:** a tester, a model. It was a regression of [the fix for downloads of many keys](bug-downloads-of-many-keys-kill-gateway.md), and was in no release.
- **Symptom:** Four users each read one window of 1,000,000 keys at 500 kB/s. Every other user's download, even of 5 rows, got `OVERLOADED` after 10 s for as long as they read.
- **Cause:** A download keeps its window's reservation, here 184 MB, until it ends. These reservations could fill 80% of the budget, but a user's first download starts only below 70%.
- **Fix:** Windows that each need over 1% of the budget share half of it. One is admitted only if it leaves as much of that half free as it adds, so windows of medium size also find room. A sole large window may still take 80%, because a lower limit would refuse it forever. A lower limit on the budget's total usage was rejected: waiting downloads would exceed it, and a running download whose next window has one more key would be cut off.
- **Test:** `MemoryBudgetTest.leavesMemoryToSmallDownloadsBesideLargeWindows` and `letsOnlyASoleLargeWindowExceedTheShareOfLargeWindows`. In the tester's script, 5 rows take at most 0.05 s beside 12 slow downloads of 12 users. The script of the earlier bug still leaves the gateway running.
- **Cost:** Two downloads of a million short keys run at once on the default heap, instead of five. The others wait, and get `OVERLOADED` after 10 s. A waiting download keeps its format's buffer, so dozens of waiting users still delay a small download: by up to 7 s beside 43 users who retry CSV downloads of that window. The version before both fixes refused it beside 18. A sole window that needs about 70% of the budget still excludes other downloads.
