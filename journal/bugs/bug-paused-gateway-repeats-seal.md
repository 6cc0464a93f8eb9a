# A paused gateway sealed again later

- **Found by:** the imports tester, a model.
- **Symptom:** The late seal published half of the next delivery.
- **Cause:** The gateway executed a request that its client had abandoned and repeated elsewhere.
- **Fix:** Each audited request runs under a `RequestFence`. It reads the catalog's log time as its token, and checks the client's connection before each command. `RequestFenceTable` refuses the command if a later request has changed its target, which covers a pause after that check. A request that only raced with another renews its token while its client is connected.
- **Test:** `AbandonedRequestIT`, `RequestFenceTest`, and `HttpServerTest` for TLS.
- **Cost:** Each audited request reads the catalog once more. A client must not half-close its connection before the response. A proxy or a lost packet can hide a disconnection, and a request that has not yet read its token then counts as new.
