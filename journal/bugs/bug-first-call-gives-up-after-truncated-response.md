# A client's first call gave up after one round of truncated responses

- **Found by:** a tester, a model.
- **Symptom:** A CLI command failed at once instead of using its retry timeout.
- **Cause:** The Java client retries only once a gateway has answered, and a truncated body did not count as an answer.
- **Fix:** It counts now.
- **Test:** `GatewayConnectionTest`.
