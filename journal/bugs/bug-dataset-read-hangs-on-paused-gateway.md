# `dataset read` did not leave a paused gateway

- **Found by:** a tester, a model.
- **Symptom:** With one of two gateways under SIGSTOP, a read of 2 rows was silent after 100 s.
- **Cause:** The kernel accepted the connection, and the read timeout allows 30 minutes for sorting.
- **Fix:** While a request with a timeout over 60 s waits, both clients ping its gateway, and fail over if the ping times out. With one gateway they keep waiting.
- **Test:** `HttpExchangesTest.endsALongWaitForAGatewayThatAnswersNoPing` and `test_long_request_leaves_gateways_that_answer_no_ping`.
