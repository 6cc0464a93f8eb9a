# A drained gateway stayed ready

- **Found by:** the operator tester, a model.
- **Symptom:** `health/ready` answered 200, so a load balancer kept using it.
- **Cause:** Readiness described only the cluster.
- **Fix:** It answers 503 until `cluster add` cancels the drain. Other requests are still served.
- **Test:** `HttpApiIT.drainedGatewayIsNotReady`.
- **Cost:** None.
