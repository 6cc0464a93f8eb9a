# The Java client has no write timeout for a long URL

- **Found by:** the clients tester, a model
- **Trigger:** A gateway's host drops packets, and the next request selects 8,000 keys.
- **Symptom:** The call neither failed nor moved to another gateway.
- **Cause:** Only bodies were written under `WriteWatchdog`.
- **Fix:** So is a request whose URL and body exceed 8 KiB.
- **Test:** `HttpExchangesTest.timesOutOnAUrlThatThePeerDoesNotRead`.
- **Cost:** One call of the JDK writes a GET and reads its response, so the limit is the write timeout plus the read timeout: 6 s for a subscription.
