# A version's subscriber waited for a newer stream's catch-up

- **Found by:** a tester, a model.
- **Symptom:** After a reconnection it received nothing, although an older stream was publishing its windows.
- **Cause:** It followed the newest stream, whose cursor was 50 days behind.
- **Fix:** While its stream lags, it gets the published windows, and moves to the stream with the greatest cursor.
- **Test:** `FlowVersionIT.subscriberDoesNotWaitForANewerStreamThatCatchesUp`.
- **Cost:** Two more reads a second while the stream lags.
