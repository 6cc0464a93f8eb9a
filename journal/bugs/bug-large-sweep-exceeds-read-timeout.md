# A large sweep outlasted the clients' read timeout

- **Found by:** a developer, a model.
- **Symptom:** A gateway answered a sweep of 1,000 runs with 990 outputs each after 170 s. Both clients waited 60 s.
- **Cause:** It compiles every combination before it answers, and starts no run once its client has disconnected.
- **Fix:** A sweep's read timeout grows by a second for each combination.
- **Test:** `SweepTimeoutTest` and `SlowGatewayTest.sweepMayOutlastTheBaseTimeout`.
- **Cost:** A client leaves a paused gateway that much later.
