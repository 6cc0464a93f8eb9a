# An abandoned submission or change of a node overrode a later request

- **Found by:** a developer, a model, by reading.
- **Symptom:** Requests that were delayed by 5 s succeeded after a later request: a submission after a newer definition of its flow, a stream after its owner had stopped that flow, and a drain after `cluster add`.
- **Cause:** They had only the check of the client's connection, and not the [request fence](bug-paused-gateway-repeats-seal.md).
- **Fix:** A submission of a new definition claims its flow's name under the fence, and writes its version under it. The gate orders a stream's submission against its owner's stops of that flow. A coordinator applies a request's claim on a node before it changes the node. An abandoned batch run can still start, which undoes nothing.
- **Test:** `AbandonedRequestIT`, the three tests that call `assertOvertaken`, and `RequestFenceTest`.
- **Cost:** Two catalog writes for a new definition, and one for a stream. A submission that is overtaken by 2 s fails with `TIMEOUT`, which the clients repeat. Sweeps were [fenced later](bug-abandoned-sweep-adds-versions-behind-proxy.md).
