# A stream with a future start hid the running one

- **Found by:** a tester of live mode, a model.
- **Symptom:** After `live start --from` tomorrow, new subscribers of the version and its alias got no window of the running stream, and exit code 0.
- **Cause:** A subscription began by default at the start of the newest stream.
- **Fix:** While that start is ahead, it begins with the stream that has the next due window.
- **Test:** `StreamHandoverIT.streamWithAFutureStartDoesNotHideTheRunningOne`.
- **Cost:** None.
