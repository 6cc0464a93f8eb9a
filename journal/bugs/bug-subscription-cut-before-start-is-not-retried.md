# A subscription that is cut before its start event is not retried

- **Found by:** the clients tester, a model.
- **Symptom:** If the connection breaks between the response's headers and the start event, the CLI, Java and Python fail at once with `UNAVAILABLE`.
- **Cause:** The transport's failover ends at the headers, and the clients resume only after the start event.
- **Test:** `known-bugs/subscription-cut-before-start-is-not-retried`.

Open. No fix was tried. No window has been delivered at that point, so subscribing again is safe.
