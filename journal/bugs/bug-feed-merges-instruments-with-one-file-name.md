# A feed merged instruments whose files have one name

- **Found by:** a tester, a model.
- **Symptom:** `ACME/adj.csv` and `BOLT/adj.csv` both got the key `adj`.
- **Cause:** Only imports recorded and compared the paths of their keys.
- **Fix:** `feed send` names its file when it opens, and `KeyPaths` records the path and compares it with those of imports and feeds.
- **Test:** `SourceSpecIT.refusesAKeyThatAFeedTookFromTheDirectoryOfAnotherSeries`.
- **Cost:** One registry entry for each such key, and a scan of up to 1,000 imported files when the feed opens.
