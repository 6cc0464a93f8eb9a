# A quota stalled a running stream of a chain

- **Found by:** the access tester, a model.
- **Symptom:** Once a shared upstream stream stopped, the stream of a user over her quota published nothing.
- **Cause:** The replacement was checked against `max_stored_bytes` as a new run, and its refusal was retried without end.
- **Fix:** The upstream of a running stream is exempt from that quota.
- **Test:** `IndirectAccessIT.streamOverItsQuotaGetsAReplacementUpstream`.
- **Cost:** None.
