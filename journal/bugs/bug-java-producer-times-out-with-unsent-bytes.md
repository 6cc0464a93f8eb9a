# Unsent bytes counted against the read timeout of the Java producer

- **Found by:** a tester, a model.
- **Symptom:** At 2 Mbit/s, `feed send` could not send 5 MB.
- **Cause:** The read timeout of 4 s started while the socket still held megabytes of the body. `HttpURLConnection` cannot limit that buffer.
- **Fix:** After a large body has outlasted its timeout, `GatewayConnection` adds a second for each 32 KiB, up to 4 MiB, until one is fast again.
- **Test:** `SlowGatewayTest.retryOfALargeBodyWaitsForItsTransfer`.
- **Cost:** The first slow batch is sent twice. A second paused gateway in a row is left later.
