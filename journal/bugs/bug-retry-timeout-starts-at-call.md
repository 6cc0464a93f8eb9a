# A transfer of over 30 seconds uses up its own retry timeout

- **Found by:** the clients tester, a model
- **Trigger:** A long upload or download, and then a short outage.
- **Symptom:** The call failed after one attempt on each gateway.
- **Cause:** The Python and Java clients counted the retry timeout from the start of the call.
- **Fix:** They count it from the first failure, or from the start of the silence if that failure is a timeout.
- **Test:** `test_client_faults.py`: `test_retry_timeout_starts_at_the_first_failure`; `SlowGatewayTest.retryTimeoutStartsAtTheFirstFailure`.
- **Cost:** A request that fails slowly can be repeated once more.
