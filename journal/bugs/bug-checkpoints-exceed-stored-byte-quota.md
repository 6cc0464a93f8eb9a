# Checkpoints exceeded max_stored_bytes, and locked their user out

- **Found by:** a tester (a model), with several users on one cluster.
- **Symptom:** A retained sweep stored 375 kB of checkpoints under a quota of 50 kB. They stayed after the expiry, so every later run was refused.
- **Cause:** Checkpoints were counted, but committed without a reservation, and eviction deletes only windows.
- **Fix:** A checkpoint reserves four times its size, and is left out if that does not fit, so it neither fails a run nor takes the last of the quota. A retained run under a quota stores no checkpoint at its end.
- **Test:** `ByteQuotaIT.checkpointsLeaveRoomForResults`.
- **Cost:** Near the quota, a retry or a later run computes more windows again. The periodic checkpoints of a retained run that takes over 2 s still count after its expiry.
