# The Java client has no write timeout for a body of up to 256 KiB

- **Found by:** the clients tester, a model
- **Trigger:** a gateway's host stops answering (dropped packets, MTU 1500), and the producer's next batch, of about 230 kB, exceeds the socket's send buffer. No TLS. The script needs root for its network namespace.
- **Symptom:** after 60 s the append has neither moved to the healthy gateway nor failed. Linux gives up such a connection after about 15 minutes.
- **Cause:** Bodies of up to 256 KiB were written without a timeout.
- **Fix:** Every body above 8 KiB is written under `WriteWatchdog`.
- **Test:** `HttpExchangesTest.streamsBodyThatCanExceedSendBuffer`.
- **Cost:** Such bodies are chunked and written by another thread. The latency was not measured.
