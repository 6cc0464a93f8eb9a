# Under the systemd unit, a Python call that ran out of memory stopped its node

- **Found by:** a reviewer, a model, by reading systemd.service(5).
- **Symptom:** Not reproduced. The manual says that only the call's task is retried.
- **Cause:** `OOMPolicy` defaults to `stop`, which ends a unit once the kernel has killed any of its processes.
- **Fix:** The unit sets `OOMPolicy=continue`.
- **Test:** None, because the tests do not run systemd.
- **Cost:** None is known.
