# A stream that was stopped before its start hid a version's windows

- **Found by:** a tester of the fixes, a model.
- **Symptom:** `--follow` exited with 0 and no window.
- **Cause:** A version without a running stream named its last one, even if that had no window.
- **Fix:** It then names its first run.
- **Test:** `StreamHandoverIT.streamThatWasStoppedBeforeItsStartHidesNoWindow`.
- **Cost:** None.
