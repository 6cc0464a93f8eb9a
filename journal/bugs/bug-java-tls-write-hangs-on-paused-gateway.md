# With TLS, the Java client never leaves a paused gateway during a large write

- **Found by:** the clients tester, a model
- **Trigger:** one paused gateway, on a cluster with TLS, which every cluster on several hosts has. The producer sends a batch that exceeds the socket's buffers (13 MB on loopback). `feed send` and `import` write through the same code.
- **Symptom:** after 60 s the append has neither moved to the healthy gateway nor failed. The sender is blocked in `SSLSocketOutputRecord.deliver`.
- **Cause:** The watchdog disconnected, but closing a TLS socket waits for the blocked writer.
- **Fix:** Each slice is written on a virtual thread, which the caller interrupts and abandons at the timeout.
- **Test:** `HttpExchangesTest.abandonsWriteThatDisconnectingDoesNotFail`.
- **Cost:** One thread handoff for each 256 KiB, not measured.
