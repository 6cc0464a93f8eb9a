# During an upload, Python waits its whole timeout on a gateway that drops packets

- **Found by:** a review of the known limits, by a model
- **Trigger:** A gateway's host stops answering during an import.
- **Symptom:** The client waited for its write timeout of 2 minutes.
- **Cause:** Uploads have no `TCP_USER_TIMEOUT`, because it also ends a connection whose peer is alive but reads slowly.
- **Fix:** `UploadWatchdog` reads `TCP_INFO`, and ends the connection after 5 seconds of silence with unanswered retransmissions or window probes.
- **Test:** `test_client_faults.py`: `test_upload_ends_only_when_packets_are_dropped`.
- **Cost:** One thread for each upload. Linux only. If the gateway's buffer has long been full, the kernel's probes are up to 2 minutes apart, and so the write timeout still comes first.
