# A store dropped a copy that its peers had just counted

- **Found by:** the consensus tester, a model, by reading.
- **Symptom:** After a drain, a blob kept two copies, and nothing checked it again.
- **Cause:** The store counted the draining one, from an earlier view, while its peers counted it in place of that one.
- **Fix:** A store that loses a peer from its view right after it has dropped a copy raises `stale_drop_count`. Its peers then check their blobs, as they do after a corrupt copy.
- **Test:** `CopySafetyTest.repairsCopyThatWasDroppedWithViewFromBeforeADrain`.
- **Cost:** None.
