# Under TLS, a long request did not leave a paused gateway

- **Found by:** a tester, a model.
- **Symptom:** `dataset revert` hung beside a healthy gateway.
- **Cause:** The handshake had the endpoint's read timeout, and preceded the [pings](bug-dataset-read-hangs-on-paused-gateway.md).
- **Fix:** `ReadWatchdog` covers the handshake too.
- **Test:** `HttpExchangesTest.endsAHandshakeWithAGatewayThatAnswersNoPing`.
