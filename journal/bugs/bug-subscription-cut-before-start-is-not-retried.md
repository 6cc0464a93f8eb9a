# A subscription that is cut before its start event is not retried

- **Found by:** the clients tester, a model.
- **Symptom:** If the connection breaks between the response's headers and the start event, the CLI, Java and Python fail at once with `UNAVAILABLE`.
- **Cause:** The transport's failover ends at the headers, and the clients resume only after the start event.
- **Fix:** The clients resume from the moment when a response's headers have arrived. No window has been delivered before the start event, so the same request is safe. A cluster that cannot be reached at all still fails within the transport's timeout.
- **Test:** `SubscriptionTest.reconnectsIfTheConnectionBreaksBeforeTheStartEvent`, and the same in `test_subscription_delivery.py`.
