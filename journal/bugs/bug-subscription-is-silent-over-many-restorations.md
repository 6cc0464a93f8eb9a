# A subscription was silent during many short restorations

- **Found by:** a tester (a model).
- **Symptom:** With 500 reruns, it got no byte for up to 32 s.
- **Cause:** A heartbeat was sent only while one restoration took over a second.
- **Fix:** The interval is measured over the whole read, and [equal reruns share a restoration](bug-download-times-out-over-many-restorations.md).
- **Test:** `RetentionIT.oneRunRestoresTheWindowsOfEqualReruns` covers the sharing. No test covers the heartbeats between short restorations.
- **Cost:** None.
